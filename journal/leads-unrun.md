# Leads that nobody has run

Testers read these in the code, or saw them without following them up. The other `leads-*.md` files have the
settled ones.

**Stations and clients**

- A station without a stored floor may accept one false confirmation of a lost version that a scoring-only node still serves.

**Operations**

- On 2M real rows and 16 AVX2 cores, both releases refuse parts at 12 parts/s, which should take under half of the
  cores with the new kernel. Not examined; the fair queue may take a heavy part type's stations for a flood.
- In a flood of uploads, merges wait up to 60 s, and a restart begins that wait again.
- Seen in single runs: a worse p99 than 0.5.0 on Python 3.11, while stations connect and during a divided merge; one run of
  `benchmarks.uploads.rate` that ended without output; two log lines about a lost quorum in a storm.
- Seen once, at a load average of 590, and not examined: the short campaigns of disk and connection regressions failed.
- No node takes over a late merger if all its peers have already failed a merge of that version.
- A campaign with `--previous-release` may report the refusal of a replica that lacks a retraction as a lost part.
- Seen: `cluster up` and `remove-node` read every process's command line, and waited for minutes while an
  unrelated process was blocked in the kernel.
- `leads-operator.md` lists a few platforms and sizes that have not run.
