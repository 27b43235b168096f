# Open: after an upgrade, a rare variant with another patch count never passes

**Found by** an independent tester of the calibration fixes. In a calibration of 0.4.0, 8% of the parts
had half of the usual patch count, and 8% twice that. After the upgrade, such a variant was
`not_inspected`, and the calibration did not list its parts as set aside.

**Cause.** [The limits now come only from accepted parts](bug-outliers-set-limits.md), also in a stored
calibration. That fix stays: before it, wrong products passed. Listing the parts was not tried.

**Test.** None yet.
