# A new cluster's console named no next step (F10)

**Found by** an independent tester. The Overview had only "No problems" and four tiles, and lists said "None."

**Cause.** Only the list of part types had a text for the empty case.

**Fix.** The Overview names the command that creates a part type, and then the one for a station's token. The empty
lists of stations, contributions and audit entries say what they lack.

**Cost.** None.

**Test.** `test_a_new_cluster_names_its_next_step`.
