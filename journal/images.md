# Images at the station

## The problem

Each line program ran its own backbone, and `extractor_id` was a free label, so nothing noticed a
station with other weights or preprocessing. A JPEG got `not_inspected`.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the preprocessing is | Normalization in the ONNX graph, and the size in its input's shape. One file has one digest | A second file or metadata keys: two things to hash, and a tool to write them |
| Identity | The model's BLAKE3 digest is the part type's `extractor_id`, which every upload and score already names | A new field, with new checks on each path |
| Storage | A confirmed record with a blob, so replication, backups and restores needed no code | One copy for the cluster. It saves 34 to 122 MB for each part type, but needs its own placement and backup |
| A station's own arrays | Refused unless it names the digest | Accepting them, which would let a torch extractor feed an ONNX bank |
| Changeover | Each request names its part type | A current part type in the service: a part that races the switch is judged, or approved, on the wrong bank |

## The weight of DINOv2 in the concatenation

420 good and 180 defective tile images; a bank of 10,000 random rows from 60 physical tiles; the other good
images and all defective ones are scored. AUROC for three splits:

| ResNet-50 alone | Weight 0.05 | 0.1 | 0.2 | 0.4 | DINOv2 alone |
| --- | --- | --- | --- | --- | --- |
| 0.797 | 0.811 | 0.838 | 0.896 | 0.908 | 0.881 |
| 0.807 | 0.826 | 0.867 | 0.914 | 0.918 | 0.900 |
| 0.799 | 0.818 | 0.849 | 0.888 | 0.903 | 0.894 |

The first guess was to equalize the two median distances (3.2 and 24), at a weight near 0.1. That is
worse than DINOv2 alone. 0.4 was chosen on these same splits, so its figures are slightly optimistic.

## Surprises

- ONNX Runtime's official builds send telemetry from Linux too, by default. Only an environment
  variable that is set before it initializes turns all of it off.
- With `LOAD_TRUNCATED_IMAGES`, which any library in the program can set, Pillow pads a cut file. It also
  swallows an exception from the file object, and reads zero bytes at the end, so the first two
  versions of the check missed JPEG, TIFF and BMP. Now a read at the end of the file is recorded.
- torch's exporter writes source paths into the model, which would make its digest depend on the machine.
- A grid whose height equals its dimension is refused as ambiguous, so the station gets flat rows.
- Random filters as the tutorial test's extractor had the second line's upload held for review, as raw
  pixels do. The stand-in is noise with an offset for bright spots, as before.
