# Inputs that were misread

`np.asarray` succeeds on almost anything. It dropped a mask, so a masked defect entered the bank, and
it stacked a list of parts after `inspect_part` had checked the list's missing `shape`. Every entry
point now converts through `vectors.convert_to_array` and checks the result.

| Input | Options | Choice |
| --- | --- | --- |
| Masked values | Omit those rows, or refuse | Refuse. Omitting shifts the indices of a verdict's distances, and a mask on one value has no meaning for a row |
| `(B, C, H, W)` with W = C | Guess from the variances, warn, or refuse | Refuse, with the remedy. Both readings are valid, and a guess would fail silently |
| `(C, H, W)` with W = C | The same | Refuse. At first only where one part is expected, since 256 images of dimension 256 have that shape too; the independent check then got such a map into a bank |
| `(B, N, C)` as one part | An aspect ratio, or the patch count of a part | The patch count, since a line-scan grid can be 8 x 784 |
| `--grid 7 5` for `(5, 7, C)` | Reshape, or refuse | Refuse; the heat map was scrambled |
| `out.csv`, `map.jpg` | Write that format, or refuse | Refuse before any work |

Batches of equal size given to `calibrate_threshold` cannot be told from grids. Their threshold is too
high, but every single part then has too few patches, so none passes, and the verdict names the cause.
A data loader's last batch of one part defeated that; it now reveals the other items as batches.
