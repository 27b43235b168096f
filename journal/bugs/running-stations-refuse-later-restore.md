# Running stations refused a restore that followed one with a fast clock (K60)

**Found by.** Listed as known.

**How it showed.** With the original bundles, stations inspected nothing until one of them restarted.

**Cause.** A presented head corrects the order of two restores, but a running station's client sends nothing to a
cluster that seems to precede its own.

**Fix.** After that refusal, a station of a restored cluster presents its head through a new client.

**What remains.** With other keys, the correction is [bounded](unverified-head-renumbers.md) at 90 days.

**Cost.** A short-lived client for each poll while the station's cluster is foreign.

**Test.** `test_a_running_station_corrects_the_order_of_two_restores` in tests/station/test_version_continuity.py.
