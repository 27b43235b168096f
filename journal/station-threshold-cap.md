# A threshold never loosens by itself

**Problem.** The background recalibration followed the bank in both directions. When junk displaced
the normal rows, or obsolete data was retracted while the held-out parts were obsolete too, the
threshold rose and defects passed without a warning.

| Limit | Result |
| --- | --- |
| 5% over the previous threshold | Not built: small steps add up, and versions come every minute |
| 5% over the explicit calibration | Not built: a threshold that fell as the bank filled could rise all the way back |
| Stop inspecting above the limit | Not built: one faulty station would stop every line |
| **5% over the lowest value since the explicit calibration** | Errs toward false rejects, and says so |

The cap also applies to the lower bound that a verdict uses while a recalibration runs. Without
that, the parts right after a retraction pass. That bound does not lower the lowest value, since it
is no calibration and its slack would tighten the cap for good. The flag clears when the uncapped
value is back within the cap, so retracting the faulty data needs no visit to each station.
A calibration of release 0.2.0 has no history, so its current threshold is its lowest.

`benchmarks/station_obsolete_data.py` on magnetic tile features, with a bank of 20,000 rows and a
simulated lighting change. Defects detected of 392, with false rejects of 200 in parentheses:

| Seed | Before the retraction | After it, capped | After it, uncapped |
| --- | --- | --- | --- |
| 0 | 48 (1) | 42 (2) | 2 (0) |
| 1 | 145 (2) | 126 (1) | 1 (0) |
| 2 | 141 (2) | 120 (2) | 8 (0) |

The permitted 5% is not free: the station loses 1.5 to 5.4 points of detection until it is
recalibrated, although the bank has gained rows of the current lighting.
