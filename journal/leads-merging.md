# Leads on merging

## The history behind evicted rows: confirmed, and open

A merge rescores the vectors that its evicted rows covered, and admission does not count them. Core-seconds
for 4,000 rows into a full `diffuse` bank of 10,000, whose worst-case estimate is 0.6 (one run each):

| History | Healthy rows | Gain 1,000 |
| --- | --- | --- |
| 10,000 vectors | 0.9 | 1.1 |
| 200,000 vectors | 0.3 | 2.7 |

Healthy rows get cheaper with age, so a worst case of one cell for each new row would refuse ordinary uploads.
The estimate needs a sample of how many rows evict one, which was not built. `merge_slowdown` reacts one
version later. `test_the_work_of_an_upload_does_not_grow_with_the_history` is expected to fail.
