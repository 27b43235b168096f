# The copies of removals had limits (K16)

**Listed as known.** A holder kept 1,024 pages of published removals, and of the unpublished ones the newest
32 KiB.

**Cause.** A new page overwrote the oldest.

**Fix.** Pages are no longer overwritten. Those that 0.6.0 has wrapped are still read.

**Still open.** The unpublished ones travel in the list that every station gets with each change, and that a
verdict waits for. 1,000 retractions are about 140 KB there, and a bulk retraction has up to 50,000, so
raising the limit would delay every line's guard. It needs a paged download of the tail, which I did not
build; the gap ends with the next version. A second restore cannot verify pages that its sibling has signed,
and accepting them would let any station retract.

**Cost.** One file for each version with removals, on each holder.

**Test.** `test_a_holder_presents_every_page_and_reads_those_of_release_0_6`, and the expected failure
`test_a_station_gets_a_copy_of_every_unpublished_removal`.
