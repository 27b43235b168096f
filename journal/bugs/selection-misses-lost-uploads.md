# A retraction by station or time skipped orphans and later resends (T9)

**Found by** an independent tester. `orphans restore` then published the defect.

**Cause.** The command resolved the selection to the IDs in the ledger, and stored nothing else.

**Fix.** After a disaster, or with matching orphans, it also stores the selection as a record. Only an orphan,
or a resend that proves its first acknowledgement, is compared with it, before and after its append. In the
selection's own epoch every such upload is older, so no clock decides that.

**Cost.** A record and an audit entry for each part type of such a command, from feature level 4; two reads
for each resend. After a disaster, a selection without a match is no longer an error. A resend without a
receipt or a surviving copy looks new.

**Test.** `test_a_retraction_by_station_covers_orphans` and
`test_a_retraction_by_station_covers_later_resends_but_no_new_upload`.
