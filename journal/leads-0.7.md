# Leads from the tests of the fixes in 0.7.0

Independent testers read these in the code, or saw them once. Nobody has reproduced them.

## Near copies and selections

- The screen goes on if it cannot update the list of earlier copies within 15 s, so an outage of scoring may admit a later copy.
- Once, under heavy load, an exact copy was never listed. 294 further trials did not repeat it.
- Stations of 0.6.0 pass parts through listed copies, although the status says that such parts are not inspected.
- An approved upload gets the approval's time, so a retraction for the time of its sending misses it.
- The campaigns' checker takes the listed copies from the station under test. It therefore excuses a refusal by a false
  copy, and checks no pass against a listed one. Two tests of the guard can also miss one wrong pass.

## The gate

- Removing the good parts of an evaluation set one by one stores failures under ever lower thresholds.
- While a node of 0.6.0 remains, no failure is stored, so a retraction or a resize may still end a protection.
- `accepted_defects` names IDs, not digests.

## Stations

- One overlay pixel of 65,535, or a loaded PIL image of a 16-bit color PNG, bypasses the check of the 16-bit range.
- A young bank with much background may pass the check of the threshold's sensitivity.
- A calibrated station does not compare an approval with its calibration parts if the patch count differs.
- The service deletes any `state/export-*/` directory with a `calibration.zip` at its start.
- On a full disk, a failed override keeps its audit entry.

## Nodes and tools

- `read_extractor` reports no stored extractor if only the admitted nodes lack it.
- `remove-node` does not wait for verdict counts, which nodes repair every 5 minutes.
- `cluster down` on a renamed directory stops nothing and exits 0.
- `credential list` shows tokens as valid that a rotation has ended.
- One upload of 3,000 tiny rows into a bank of very mixed magnitudes took 69 s on busy cores.
- A part type's deletion stalls under a stream of about 25 audit entries a second.
- The store of verdict counts, up to 4 GiB, is outside the disk account.
- test_verdict_durability.py resends a last report, which a station sends once, so it would miss a loss on a slow disk.

## Restores

- `retract --station-id` without a part type stores no selection for a lost part type that is created later.
- A station service that starts before its lost part type is created never opens it, and so never presents its copies.
- `orphans restore` bypasses the wait for copies in a part type without versions.
- A lasting error in `apply_union` leaves the awaited nodes unset, and the waiver is then refused for all part types.

## Admission, pacing and relaying

[The run at full size](time-at-full-size-0.7.md#what-stands-in-the-way) has the open problems of scale. These are unexamined:

- Paced small deltas are slower: 1,000 rows take 2.5 s instead of 1.8 to 44 replicas at 100 Mbit/s.
- `faults gaps` with a slow link beside a busy node took 71 s, against 32 s in 0.6.0.
- The stale drafts of a merger of 0.6.0 carry no tail revision, so they can fill a disk during an upgrade.
- After three campaigns, single nodes used up to 84 MiB more disk space than their files held.
- Calls outlasted their timeouts by up to 1.3 s on saturated cores, and a client twice logged a fatal error of uvloop's TLS protocol.
- A node's anonymous memory rose from 470 to 970 MB in an overload, and then stayed level.
- Three merge workers ran out of memory in the first run at full size.
- Not run: a saturated plant behind a gateway or proxy, moves during a spread, lying peers on real nodes, and CUBIC.
- Tests that became weaker: a join in `test_planning.py` needs only two thirds of its loads on the new node, `test_late_merges.py`
  bypasses the new takeover condition, `test_link_pacing.py` bounds the 95th percentile of the delay instead of its maximum, and
  `test_downloader.py` no longer runs real downloads from a slow source or checks their credential.
