# Images and models come from an allow list

**Problem.** Three testers found six kinds of TIFF file that got a verdict on the wrong pixels, and a model
whose weights were not stored. The decoder refused only what a deny list named, by Pillow's mode, which
hides the file's layout.

**Measurement.** tifffile wrote random pixels in every combination of 11 color spaces with their extra
samples, 4 sample types, both byte orders, both planar configurations, no or zlib compression, and strips or
tiles. `read_image` read them on Pillow 11.0, 12.3 and 13.1.

| Encoding | 11.0 | 12.3 | 13.1 | Now |
| --- | --- | --- | --- | --- |
| Signed 8 bits | wrong | wrong | wrong | refused |
| 16-bit WhiteIsZero | wrong | wrong | wrong | refused |
| Uncompressed planar 16-bit RGB or CMYK | wrong | wrong | right or refused | refused before 13.1 |
| Uncompressed planar WhiteIsZero | wrong | wrong | right | refused before 13.1 |
| Uncompressed YCbCr | wrong or refused | wrong or refused | right if interleaved, without subsampling | refused |
| Further channels that are not alpha | dropped | dropped | dropped | refused |

The planar WhiteIsZero and YCbCr rows were not in the reports. With the allow list, no combination is wrong
on any of the three releases.

**Options.**

| Option | Result |
| --- | --- |
| Scale 12-bit files, and invert WhiteIsZero | Patches would change under one `extractor_id`, so stored banks would silently stop matching |
| Require Pillow 13.1 | It fixes one row, and an installed older Pillow would still misread |
| Refuse every planar file | It stops lines whose files are read right |
| **Refuse by tag, and by Pillow's version for planes** | Accepted files keep their patches |

Gray files of 1, 2 and 4 bits are read right, so they stay accepted, and [their depth is
compared](image-limits.md). A constant alpha channel stays accepted, since cameras pad BGR with one. A JPEG
file's further frame counts as a preview if its type says so or it is smaller; byte sizes would not tell,
as a flat image is mostly header. A PIL image that is only opened is read from its file, with all checks.

**Models.** Neither nodes nor stations have the package `onnx`. Pointing ONNX Runtime at an empty directory
would need a recent release, and nodes have no runtime. So `protocol/onnx_models.py` walks the protobuf
encoding, which takes 4 ms for `resnet50` and 7 ms for `dinov2-small`. Embedding the weights instead would
change the file that the user hashed. Two runs on one input reveal dropout, but not a rare random branch,
so random operators are refused by name too.

**Cost.** A line that sends a refused encoding stops, with the reason. Loading a model takes one more run.
