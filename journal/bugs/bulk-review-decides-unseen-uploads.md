# The console's bulk buttons decided unseen uploads (F1, F2)

**Found by** an independent tester. They covered other pages and uploads that a refresh had just added. A
search for one plant also matched other plants' uploads, whose reason named that plant.

**Cause.** The buttons took all matches of the newest refresh, and the search covered every text column.

**Fix.** They take the page's rows that matched when the reviewer last searched or paged; later ones need a
click on "Include". The dialog lists each upload. The search covers only names, from the start of a segment,
and a whole name matches only itself.

**Cost.** One decision covers at most 25 uploads, and reasons are not searched.

**Test.** `test_the_bulk_buttons_leave_out_other_pages_and_later_arrivals` and
`test_a_search_of_held_uploads_selects_no_other_station`.
