# An export with many wide defects could not be imported (N8)

**Found by** an independent tester.

**How it showed.** With 200 known defects of 2,048 dimensions, the export succeeded, and the import called it truncated.

**Cause.** The import read 16 MiB of a header that holds eight patches of each defect.

**Fix.** It reads 64 MiB, which also rescues existing files, and an export beyond that limit is refused. No cost.

**Test.** `test_an_export_with_the_most_and_widest_defects_can_be_read`.
