# Earlier near copies of removed rows

**Problem.** Screening [holds a later copy](bugs/removed-defect-returns-through-a-copy.md) of a removed defect. A copy that
another station had sent before the removal stayed in the bank, let the defect pass, and appeared nowhere.

| Question | Options | Chosen |
| --- | --- | --- |
| What happens to a copy? | Remove it too, which cannot be undone and may hit good parts; or list it | List it, until it is removed or an administrator keeps it |
| Where is the list? | Stored with the removal, which every backup and recovery must then carry; or computed from the versions | Computed. Only the decisions to keep are stored, and losing one lists the copy again |
| Which rows are candidates? | The whole ledger, which has no size limit; or the bank | Each removed outlier's 3 nearest bank rows, and the live sample. Only a bank row lets a defect pass |
| When? | At each version; or after each removal, hourly, and on request | The latter. A version without a removal matters only if it brings an evicted copy back |

The rule is that of the hold, with one complication: it learns what is normal from a sample of the live rows, which now
contains the copies. They make the defect look normal, so possible copies leave the sample first.

| Rows that leave the sample | Result |
| --- | --- |
| Isolated ones near a removed row | 13 to 39 false rows in five of nine `isotropic` trials, whose rare clusters look the same. None found on a young `clustered` bank |
| The same, with the radius limited to 0.7 of the usual distance, and a looser test of isolation | No false row there. But a real defect of over 100 patches was missed: its copy's patches are each other's neighbors |
| **Isolated ones, and any that are unusually near a removed row; with that radius** | Below |

Each workload had 9 trials: 2,400 or 24,000 live rows, and 800 or 7,200 removed normal ones. The counts are of single
copies, with noise in units of the defect's distance to the bank.

| Workload | Normal rows listed | Found at 0.05 | 0.1 | 0.25 |
| --- | --- | --- | --- | --- |
| `clustered` | 0 | 9 | 3 | 0 |
| `overlapping` | 0 | 9 | 9 | 9 |
| `diffuse` | 0 | 9 | 9 | 7 |
| `isotropic` | 0 | 9 | 9 | 9 |
| Gaussian, 16 dimensions | 0 | 9 | 9 | 8 |
| Gaussian, 2 dimensions | 1 | 5 | 2 | 0 |

Of four copies, the first list often has three, and the last appears after their removal. On ResNet-50 features of the
magnetic tiles, against 60 images, four removals of good images listed nothing. Of 15 defective images, a second image with
noise of 0.5 gray levels was listed for 11, and with 2 gray levels for 6. The four that were missed both times scored 3.8
to 5.1, within the range of good parts (4.3 to 6.2). Real second exposures were not measured.

## Storing and guarding the list

The first two choices above failed: [later removals emptied the computed list](bugs/removed-copies-limited-by-caps.md), and a
listed copy kept passing its defect until someone acted.

| Question | Options | Chosen |
| --- | --- | --- |
| Where is the list? | A key in the metadata store, which no backup has; or ledger records | Records, each with its own key. Listed and kept rows are two sets that only grow, so restores and stations unite them |
| How does the guard get it? | In the removed ranges, which stations keep for good, so nothing could be kept; or beside them | Beside them. The guard ignores the listed rows that are not kept |
| Which removed rows count? | Higher caps; or all outliers | All. A node scans each row once and stores the outliers' IDs. On the tiles, 1.9% are outliers; above 32 MiB of them, each screening reads them again |
| The removing station's own copies? | Left to its `suspect_batch_ids`, which no reviewer sees; or listed | Listed |

Guarding the outliers' copies was not enough on real features: the patches around the defect in the same image are no
outliers, and cover it too. So a contribution with a copy also has those rows listed that are nearer to the removed row
than a share of that row's distance to the other contributions. `benchmarks.verdicts.near_copies` ran three splits by physical
tile, with 240 approved images, and with copies whose features have 2% noise:

| Share | Copied defects that pass, of 17 | Rows listed | Good parts refused, of 1,353 |
| --- | --- | --- | --- |
| No guard | 17 | | 0 |
| Outliers only | 11 | 103 to 490 | 0 |
| 0.7 | 1 | 214 to 967 | 0 |
| 0.8 | 1 | 268 to 1,113 | 0 |
| **0.9** | 0 | 349 to 1,331 | 0 |

Retracting half of the healthy uploads as well listed 7 to 75 more rows at 0.9, and refused no good part. The share was chosen on
these same splits. A first version compared the live sample only with the outliers, and missed a copy on a small bank,
whose neighboring patch made it look normal; the scan now also keeps the removed rows that have a twin in the sample.
