# PackBits with a predictor was misread, and a stripped JPEG file refused (I5)

**Found by:** an independent tester.

**How it showed.** A TIFF file with PackBits and `Predictor=2` was read as differences, and 19 of 20 defects passed. A
JPEG file whose header names a second image that an editor has stripped was refused, although 0.6.0 read it.

**Cause.** The allow list trusted every compressed file, but libtiff applies no predictor to PackBits. The check for a
second full frame failed on the missing one.

**Fix.** That TIFF encoding is refused by name, and a missing frame does not count. There is no other cost.

**Tests.** `test_other_encodings_are_refused_by_name` and `test_the_preview_of_a_jpeg_file_is_ignored`.
