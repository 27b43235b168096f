# TIFF files got a verdict on the wrong pixels (D2, D7, S5, S8, S9, U6)

**Found by** three independent testers.

**How it showed.** A hole in the lower half of a planar 16-bit file passed, and so did a pinhole in a file with a
thumbnail first. A 12-bit file was read at a sixteenth of its brightness, and a 16-bit WhiteIsZero one as its
negative. A varying alpha channel, a JPEG file's second frame and an image of 1 x 1 pixels were accepted.

**Cause.** `read_image` checked only Pillow's mode, and a PIL image skipped the checks of its file.

**Fix.** [An allow list](../image-allow-list.md) of formats, modes and TIFF tags, in `images/encodings.py`.

**Cost.** Those files are now `not_inspected`. Accepted files keep their patches.

**Tests.** `tests/images/test_encodings.py`.
