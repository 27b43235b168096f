# A calibration stores measures of its images

**Problem.** Resizing gives every image the full grid of patches, so a frame with half of its rows passed.
Extractors also ignore blur and exposure.

**Design.** Each calibration part keeps seven measures of its image: width, height, bit depth, brightness,
saturated share, and sharpness in two directions. They are in the description of the parts, so exports and
shared calibrations carry them, and 0.6.0 ignores them. One rule gives each range: start with the central 80%,
add each value within a margin of the last, and allow that margin beyond. A distant minority thus sets no limit.

All figures are on the magnetic tiles, split by physical tile. Those files are crops of 103 to 618 by 222 to
388 pixels; "fixed" is the same images at 224 x 224, as from a camera.

**The margin of sizes,** as a share of the central range. Means of 300 calibrations of 99 images, in %:

| Share | Good parts refused | With 19 images | Half frames refused | Frames of 3/4 refused |
| --- | --- | --- | --- | --- |
| 0.4 | 2.2 | 23.4 | 99.8 | 26.2 |
| **0.6** | 0.3 | 16.3 | 97.0 | 14.6 |
| 0.8 | 0.1 | 10.9 | 86.5 | 6.7 |
| 1.0 | 0.0 | 8.1 | 67.8 | 2.4 |

19 images are three tiles, which do not show the other shapes. With a fixed size the margin is 3%: no good part
is refused, and every half or 3/4 frame is.

**Appearance.** Share that the limits alone refuse, means of 100 calibrations of fixed size, in %:

| Images | Good | Blur of 1 pixel | Of 2 or 4 | Overexposed 3 times | Dark, 0.3 | Rotated |
| --- | --- | --- | --- | --- | --- | --- |
| 19 | 0.8 | 82 | 100 | 82 | 60 | 23 |
| 99 | 0.2 | 72 | 100 | 81 | 65 | 14 |
| 299 | 0.0 | 34 | 100 | 78 | 60 | 2 |

The tiles have six exposures, from 50 to 220 gray levels, which is why a third of the dark frames stay within them.

**Failed attempts.**

- Sharpness as the ratio of fine and coarse detail needs no brightness, but refused 5% of good parts in one
  direction, and only about half of the frames with a blur of 4, where rounding noise is all that remains.
- The ratio of the two directions refused 53% of rotated frames, and 4% of good ones.
- A thumbnail of 8 x 8 blocks refused half-covered frames, which the features already show, and under 2% of rotated
  ones.

**Before and after,** through `Station` with `resnet50` and the original files: 40 approved and 99 calibration
images, a capacity of 10,000, and three splits. Parts that pass:

| | Good | Defective | Defective, half of the rows | Blur of 1 pixel | Overexposed | Rotated |
| --- | --- | --- | --- | --- | --- | --- |
| Of | 521 | 294 | 99 | 80 | 80 | 80 |
| 0.6.0 | 516 | 216 | 79 | 75 | 13 | 7 |
| Now | 516 | 216 | 3 | 12 | 13 | 5 |

The thresholds were equal, and no approval was held.

**Cost.** 0.15 ms a part at 224 x 224, and 0.43 ms at 392 x 392.
