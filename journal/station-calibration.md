# Which version and threshold a verdict uses

**Problem.** A threshold is calibrated on one version, versions can arrive every few seconds, and
the line must not wait for a recalibration.

| Option | For | Against |
| --- | --- | --- |
| Stay on the calibrated version until the next calibration ends | Score and threshold always match | The verdict is below a version that the same client has waited for; a retraction takes effect late; old versions must stay loaded |
| `not_inspected` until the calibration ends | Never a stale threshold | Stops the line at every version |
| Newest version, previous threshold | All distances come from one version, which never decreases | If the threshold falls, a part passes that fails on both versions. The first part of a version starts the recalibration, so it is always exposed |
| **Newest version, lower bound on its threshold** | The same, and no false pass | One more request of about 200 patches for each version; a borderline part may be rejected |

The first two fail a requirement outright. The third was built first and replaced; a test reproduces
its false pass. The bound rescores the 4 farthest patches of the k + 49 highest-scoring held-out
parts. In a trial on magnetic tile features it equalled the full threshold at all five version
changes, though none of them moved that threshold. Its slack on a fast-growing bank is not measured.

**The quantile.** `numpy.quantile(scores, 0.99)` of 100 parts lies at about the second largest score,
whose expected false-reject rate is 2/101: twice the target. The k-th largest with
k = floor(rate (n + 1)) has the rate k / (n + 1) for any distribution, and k < 1 is the exact
condition for "too few". The rate is parsed as a decimal fraction, since 0.29 * 100 is 28.999... in
floating point.

**The cost of following versions.** Rescoring 200 held-out parts at 720 stations for one version a
minute would be 2,400 parts a second, more than the fleet's 1,440 live ones. But a patch's last
distance remains an upper bound while its nearest row stays, and only patches whose bound exceeds the
threshold can move it. The station drops the bounds of evicted rows, then rescores the largest bounds
in doubling rounds from 200 patches. The result equals a full rescoring (tested against brute force
while the threshold falls and rises); after a small addition it rescored under 10% of 7,980 patches.
The bounds are in memory, so the first recalibration after a restart rescores everything.

**Truncated parts.** The first release did not compare the patch count with the calibration's, so half
an image could pass. Requiring equal counts would refuse cameras with a foreground mask, and extra
patches can only raise a maximum. So only a pass with fewer patches than the smallest held-out part
becomes `not_inspected`. With varying counts that refuses at most 1 in n + 1 complete parts, and
`min_patch_count` overrides it. The calibration file already held the counts, so its format is unchanged.
