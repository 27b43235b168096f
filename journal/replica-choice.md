# Which replica gets a part

**Problem.** At 70% of the peak with one node paused, the worst 10 s had a p99 of 277 to 300 ms
against a target of 250. A client chose a replica at random, weighted by the utilization in its last
reply. A station sends 2 parts a second, so that figure says nothing about a queue that fills and
drains in 50 ms. In an overload, a node also had to receive 819 kB in order to refuse it.

## Simulation

`python experiments/dispatch_policies.py`: p99 in ms, with lines of 6 cameras that trigger together.
87.5% is what 70% becomes when one of five nodes fails.

| Nodes x threads | Search ms | Load | Random | **Probe 2** | Probe 3 | Probe 2, counted | One shared queue |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 x 2 | 4 | 70% | 29 | 19 | 20 | 19 | 18 |
| 4 x 2 | 4 | 87.5% | 54 | 35 | 36 | 35 | 34 |
| 5 x 2 | 45 | 70% | 223 | 156 | 166 | 148 | 133 |
| 4 x 2 | 45 | 87.5% | 385 | 207 | 220 | 200 | 183 |
| 5 x 4 | 45 | 70% | 152 | 113 | 116 | 111 | 104 |
| 4 x 4 | 45 | 87.5% | 232 | 153 | 157 | 151 | 145 |

I expected the six cameras to see the same idle node and all go there, and planned late binding,
where a node grants a waiting client its next free thread. That is at best the shared queue, and two
plain probes already give 75 to 95% of its gain. Three probes are worse than two for exactly that
reason. Having a node count the other cameras' probes gains at most 5%.
