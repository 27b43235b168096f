# Faulty frames that enter the bank, or pass

**Found by** the developers, in their measurements of screening and of the whole-part check.

**How it showed.** An uncalibrated station, or a batch that is not whole parts, shared black frames. A
calibrated one passes slightly blurred or overexposed frames.

**Measured overlap,** on the tutorial's plates with 40 approved and 99 calibration parts. The score is
relative to the threshold, the spread to the smallest calibration part's, and the two distances have
the limit 2. Good parts: 300 and 100; faults: 20 each; variants: 8 each.

| Extractor, frames | Score | Distance of the mean | Spread | Distance of the channels' spreads |
| --- | --- | --- | --- | --- |
| ResNet-50, good | 0.73-1.11 | 0.56-1.41 | 1.00-1.06 | 0.72-1.29 |
| Blur of 0.3 pixels | 0.78-1.05 | 0.73-1.26 | 1.00-1.04 | 0.92-1.19 |
| Exposure of 1.3 | 0.90-1.15 | 1.12-1.90 | 1.04-1.07 | 1.18-1.59 |
| Black | 2.13-2.31 | 8.63-8.75 | 0.64-0.66 | 12.8-13.2 |
| Good variant without a bore | 0.83-0.95 | 2.61-2.85 | 0.71-0.74 | 13.3-14.7 |
| Good variant, turned by 90 degrees | 2.15-2.32 | 8.14-8.38 | 1.03-1.05 | 3.33-3.51 |
| DINOv2, good | 0.54-0.98 | 0.58-1.52 | 0.97-1.07 | 0.70-1.38 |
| Blur of 1 pixel | 0.71-1.01 | 1.03-1.63 | 1.03-1.07 | 0.99-1.52 |
| Exposure of 1.3 | 0.56-0.96 | 0.67-1.24 | 0.99-1.05 | 0.79-1.06 |
| Turned by 180 degrees | 0.73-1.03 | 0.76-1.11 | 0.99-1.06 | 0.97-1.28 |
| Black | 2.02-2.05 | 7.27-7.42 | 0.89-0.97 | 5.60-6.33 |

**Attempt at camera faults: failed.** The last column is a new check, of each channel's spread. It
stopped no frame that the existing checks pass, for any of eight faults and either extractor. Those
frames lie within the good parts' range in every column.

**Slow drift** does not escape the shift check, whose reference is fixed. A gain of the ResNet-50
features that moved to 0.5 or 1.5 was reported at a change of 6.5% over 200 parts, and of 4% over 5,000.
Without drift, nothing was reported.

**Attempt at approvals: kept in part.** An uncalibrated station now compares a batch with its earlier
ones of that size, from the tenth since its opening. A calibrated one also checks large batches that are
not whole parts. Either holds a batch whose spread is below 0.4 of the usual one, as for constant
features. That does not catch a black frame through these two networks. A limit that does would sit
within about 10% of a good variant in each column, and variants are what a new station approves. Holding
every first contributor or uncalibrated station holds all healthy ones too, such as the tutorial's.

**Cost.** A nearly uniform good variant needs `confirm_batch`.

**Tests.** In `tests/station/test_whole_parts.py`,
`test_a_blank_batch_stays_without_a_calibration_or_whole_parts`, and the expected failures on a dark and
on a blurred frame.
