# Shipping or rebuilding a compaction's bases

**Problem.** A shard gets a new base when a fifth of its rows have changed. For 2M rows that is 2.5 GB of
bases after 0.2 GB of new rows: 13 times the changes, where a plant's link may carry 1.3. Combining 32
deltas sends their rows again too.

| Option | Over the link, of the changes | Outcome |
| --- | --- | --- |
| Ship the bases | 13 (calculated) | The last fallback. |
| Ship the index, and take the float32 rows from local segments | 3.6 to 4.1 (from the arrays' sizes) | The fallback, and the method for deltas. |
| Each subscriber keeps a layout of its own | 1 | Not built. Its blobs have no signed digest, so a relay could not pass them on. |
| Repeat the build from the row IDs, and check the digest | 1.08 (calculated) | Chosen. |

I expected the build to depend on the thread count and the BLAS kernels. It does not: 250,000 rows of
three profiles gave the same digest on 1, 2 and 4 threads, and with `OPENBLAS_CORETYPE=Haswell`. It does
depend on a sample of the whole bank, so a base now stores that sample's IDs (0.5 MB). In the plants' runs
no station logged a wrong digest, in 216 rebuilds; all machines were AMD EPYC. ARM was not tried. After a
wrong digest, a subscriber uses the fallback for an hour.

## At the relay only, or at the stations too

Both ran at once, in plants of 18 stations ([method](runs-fleet.md#plants-whose-stations-score)). The relay
always rebuilt, in 12 to 22 s for a base of 1M rows on 4 threads. A station took 21 to 28 s on one.

| `clustered` / `overlapping` | Stations download from the relay | Stations rebuild |
| --- | --- | --- |
| Publication to use with new bases, slowest station | 95 to 134 s / 140 s | 57 to 76 s / 90 s |
| Bytes that the stations received | 71 / 52 GB | 6 / 8 GB |
| The relay's machine received, of the changes | 1.21 / 1.33 | 1.12 / 1.27 |
| A station's CPU in 610 s | 74 / 112 s | 98 / 133 s |
| The relay's CPU, for each part | 13 / 10 ms | 6 / 5 ms |
| Latency p99 | 15 / 43 ms | 13 / 42 ms |
| Peak memory over the rows | 2.91 / 2.37 | 2.89 / 2.93 |

Stations rebuild. These relays sent several Gbit/s; on a port of 1 Gbit/s, 18 copies take 6 minutes, and
that grows with the plant. The price is memory, so a station rebuilds only if 4 times the base is free.

**Both miss 30 s and 2.2 times the rows.** The relay's rebuild and the station's run one after the other,
and the new rows wait for both. Two remedies remain untried: announcing a prepared compaction before a
version adopts it, and applying the adopting version's changes to the old bases first. These banks had
2 shards, so one base is half of the memory; 4 would halve the extra.

## Wrong guesses

- A subscriber that had skipped versions fetched their deltas and the adopting version's together, which
  repeats their rows: 1.42 times the changes in a test. The head's deltas now come first.
- One adopting version with 70 MB of changes moved 152 MB. A delta with over 256 runs of local rows was
  downloaded whole, and a full bank readmits scattered old rows, so that is the likely cause. The longest
  runs are now reused in any case. This was tested locally, and not run in the plants again.
- Two ordinary versions reached a relay only after 12 and 24 s at about 1 MB/s or less, and then at the
  full rate. I did not find the cause. The links' delay had been removed and restored some minutes before.

## Computing the codes without the training

Once stations no longer rebuilt, one without a plant's node downloaded about 190 bytes for every row of the
bank at each compaction: 8 times the changes with two compactions in 6% of growth.

| Option | Over the link, in a full bank | Outcome |
| --- | --- | --- |
| Download the codes | 2.6 (calculated) | Still the way from a plant's node, and the fallback |
| Stay on the old bases until the codes pay | 1.3 only once two thirds of the rows are replaced (calculated) | Not built. The removed rows stay in memory: over 2 B |
| Rebuild, as 0.3.0 | 1.08 | Peaks at 2.7 B. Mapped files would hide that, but turn a disk error into SIGBUS in the user's program |
| Download the row order and the cells, and encode local rows | 1.12 at 2M rows, 1.17 at 1M | Chosen |

I had taken the codes for the expensive part of a build. Encoding 830,000 rows takes 0.6 s on one core, a
block at a time; the rest is training and ordering, whose results take 14 bytes a row on `clustered`. So
`derive_arrays` repeats only the encoding. Its input is unverified until the base's digest is checked, so it
validates every value from which the kernel computes an address. The price is a second read of the rows.

AVX2 gave the bytes of AVX-512. A generic x86 target did not, which the leaves' stored scales and errors reveal
before anything is written; 4 kB of each array are compared too. The codes are then downloaded. ARM was not tried.

What remains is fixed for each compaction, so it counts where those are frequent or the bank is small:
1.54 with two compactions in 6% of growth (0.3.0: 1.34), and 1.44 on `overlapping` at 1M rows with two in 15%,
whose separators take 9 MB a shard. A plant's node therefore still rebuilds, and its link carried 1.09 times the
changes of a full bank of 500,000 rows.
