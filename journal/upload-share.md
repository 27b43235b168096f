# What a year of uploads takes

The sizing guide multiplied a 4% upload share, measured on young banks, by a year: 15 TB for 30 part
types. A farthest-first bank only takes patches beyond its radius, so uploads grow with the
logarithm of the input.

`python benchmarks/upload_share.py`: real syncs, 4 stations, capacity 1,000. Amounts are in
capacities; a year is 6,000. With drift, all patches move by a component's radius every 1,000.

| Uploaded after this many approved | 8 | 150 | 650 | 2,600 | 5,300 | Last share |
| --- | --- | --- | --- | --- | --- | --- |
| `clustered` | 4.3 | 5.7 | 6.5 | 7.4 | 7.8 | 0.02% |
| `clustered`, drift | 4.3 | 5.6 | 6.6 | 8.2 | 9.3 | 0.04% |
| `overlapping` | 4.5 | 7.3 | 8.6 | 9.6 | 10.0 | 0.02% |
| `overlapping`, drift | 4.5 | 7.2 | 8.8 | 10.8 | 12.0 | 0.04% |
| Tiles, one physical tile after another | 6.3 | 17.6 | 20.2 | | | 0.4% |

The tiles end at 746 capacities, and add 1.3 with each doubling, which gives 25 for a year. A drift of
0.04% is 2.6 capacities a year. The guide provisions 29 capacities (60 GB) for the first year and 6
for each later one.

Limits: the model is 2,000 times smaller than a real bank, and a late round stands for up to 58
hours, so fewer short-lived rows are uploaded than with hourly syncs.
