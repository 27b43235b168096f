# Leads that nobody has run

Testers read these in the code, or saw them without following them up. The other `leads-*.md` files have the
settled ones.

**Stations and clients**

- A station without a stored floor may accept one false confirmation of a lost version that a scoring-only node still serves.

**Operations**

- Seen in single runs: a worse p99 while stations connect and during a divided merge; one run of
  `benchmarks.uploads.rate` that ended without output; two log lines about a lost quorum in a storm.
- Creating part types reached about 100 a second on 174 nodes, but about 5 in the benchmark of the fleet's verdicts.
- Seen once, at a load average of 590, and not examined: the short campaigns of disk and connection regressions failed.
- No node takes over a late merger if all its peers have already failed a merge of that version.
- A campaign with `--previous-release` may report the refusal of a replica that lacks a retraction as a lost part.
- `cluster up` and `remove-node` still read the command lines of session leaders, which blocks if one hangs in the kernel.
- `leads-operator.md` lists a few platforms and sizes that have not run.
