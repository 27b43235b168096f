# Leads on membership

| Lead | Result |
| --- | --- |
| A grown cluster's first node forms a second cluster from its original bundle | [Fixed](bugs/node-never-learns-the-members.md) |
| After `add-node` with a wrong address on a one-node cluster, `remove-node` fails | Reproduced in two ways. With SQLite it failed at once, because one read required a live majority; that is fixed. After a restart of the first node, that node waits for the second, rightly: its disk could be a snapshot from before the second one's start. `cluster recover --lost` ends that without a loss. `test_second_voter_that_never_starts_can_be_removed` covers both |
| `remove-node` counts copies that exist but are corrupt | Reproduced and [fixed](bugs/removal-leaves-corrupt-copy.md) |
