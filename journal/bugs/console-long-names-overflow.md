# Long names pushed the console's columns out of view (F7)

**Found by** an independent tester. At 1,280 pixels, names of 64 characters made tables up to 1,987 pixels wide,
and hid "Why" and "What to do".

**Cause.** Links in cells never wrapped. The test checked only the page's width, and the tables scrolled within it.

**Fix.** A cell with a word of over 16 characters wraps anywhere; shorter names stay whole. A table that still does
not fit gets the phone's layout, at any width. The test's check now covers every table.

**Cost.** One measurement of the layout for each rendering.

**Test.** `test_long_names_and_a_held_upload_fit_every_width`.
