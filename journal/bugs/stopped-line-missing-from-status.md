# The status missed a line that a known defect had stopped

**Found by** the independent testers of access control and of permissions.

**How it showed.** With 20 passing defects and 5 covering contributions, the nodes refused every report
as too large. A Station with another station's credential inspected parts, but all its reports got
status 401. Both were logged only at the level INFO.

**Cause.** The message's field limits allowed more than the endpoint's 4,096 bytes, and nothing compared
`station_id` with the token.

**Fix.** The station shortens a report until it fits, starting with repeated contribution IDs. A higher
limit would not have helped against nodes of 0.4.0. A Station whose token may not report under its ID
does not open. A report that gets status 401 is a warning.

**Cost.** A reader's credential, which could never report or contribute, opens no Station.

**Tests.** `test_the_status_shows_a_line_that_many_defects_have_stopped` and
`test_a_credential_that_cannot_report_opens_no_station`, in `tests/station/`.
