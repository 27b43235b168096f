# Leads on calibration and known defects

The independent testers of the station and of the clients listed these.

| Lead | Result |
| --- | --- |
| A low `min_patch_count` reads an approved grid as its rows | [Fixed](bugs/batch-of-parts-passes.md) |
| The parts file is verified only at the opening | [Fixed](bugs/truncated-calibration-file.md) |
| A deleted known-defect file is forgotten | [Fixed](bugs/lost-defect-file.md) |
| `close()` waits for a calibration's camera; an interrupt deletes the stored parts | [Fixed](bugs/close-races-with-calls.md) |
| A NumPy timeout, `allow_other_station="false"`, a 2-D `memoryview` | [Fixed](bugs/unchecked-station-arguments.md) |
| An audit record that cannot be encoded blocks later ones | Ruled out by reading: `create_record` replaces surrogates in the reason, `part_id` must be printable and becomes a `str`, and the clock's value becomes a `float`. No other field comes from the caller |
| A frame whose second half is a copy of its first passes | Ruled out for images: all 20 such tutorial plates were stopped with ResNet-50, and with DINOv2, and none had a repeated patch. A copy of synthetic patches does pass, since it is an array of good patches, like that of any earlier good part. A check for repeats would find no camera fault, and would refuse saturated backgrounds |
| An import's duration has no bound with hundreds of removals | True by the code, and not changed or measured: it scores one version for each removal since the export, and each request has a timeout. [A limit of 12 lost the cap](bugs/import-lifts-threshold-cap.md). The manual says to renew the export |
| 99 identical blank frames calibrate on a distant bank | [Fixed](bugs/blank-frames-set-threshold.md) |
| A signal handler's calibration deadlocks within another one | [Fixed](bugs/signal-handler-write-rolls-back.md) |
| Parts of tiny spread inside the bank are refused as too young | Reproduced, and kept: the bank does not resolve them. With 1%, 10% and 20% of the spread of the bank's kind of patch, the refused thresholds were 69, 7 and 5 times those after approving 3 such parts. At 10% and 20%, they passed 10 to 20 of 20 defects of 15 standard deviations, and the later ones none. With 50% and 100% of that spread, around a point off the kind's center, they were 1.9 and 1.3 times as high and detected those defects, so that refusal is cautious. Three approved parts ended every refusal. A full bank may need more capacity, or the override |
