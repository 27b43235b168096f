# Blank calibration frames set the threshold

**Found by** an independent tester of the calibration, as a lead, and reproduced by a second reader.

**How it showed.** 99 identical blank frames calibrated on a bank that had no such patch. The threshold
was 4.4, and all 20 defective parts passed. So they did with 70 or 90
blank frames among 99, as after a camera's failure during the calibration.

**Cause.** Blank frames are set aside only while they are a minority. The checks for a young bank count repeated images
once, or ignore them as peers, so they saw one uncovered part, or no other part at all.

**Fix.** The bank also counts as young if the part that sets the threshold and one other accepted part
each have at least 16 patches, and lie within an eighth of the first one's median distance to the bank,
in root mean square distance from its mean. The error now mentions blank images. Blank frames that were
approved, or set aside, set no threshold and still calibrate. A stored or imported calibration is never
refused.

**False refusals.** None was added in 36 calibrations of real stations: the four public workloads, with 1,
30 and 250 approved parts, and 9, 19 and 99 calibration parts. The ratio that must exceed 8 was 0.14 to
0.83. The tutorial's ResNet features were not measured.

**Wrong guess.** That 30 blank frames of 99 set the threshold too. They are set aside, and defects fail.

**Rejected.** Without the second part, the rule would refuse every product whose parts are each uniform
and differ from each other.

**Cost.** One pass over the parts' summaries.

**Open.** Copies of one image with texture, of a product that the bank lacks, still calibrate: 10 to 16
of 20 defects passed. Their distances are about their spread, as on the mature `diffuse` bank, and copies
show nothing of how well real parts cover each other. A limit near 1 would leave healthy lines almost no
margin. Blank frames whose features vary by position are in the same case; with 99 of them, every real
part was `not_inspected`.

**Tests.** `test_blank_frames_that_would_set_the_threshold_are_refused`, and the expected failure
`test_copies_of_one_part_that_the_bank_lacks_are_refused`, in `tests/station/test_young_bank.py`.
