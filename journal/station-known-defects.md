# Known defects

**Problem.** Another station can approve a defect. It then passes everywhere, and screening does not
notice a single part. A station that has seen the defect fail can notice.

| Option | For | Against |
| --- | --- | --- |
| Stay on the last version on which all defects fail | The line keeps running | Retractions no longer arrive; nodes would have to keep old versions |
| Check in the background after each version | No cost for a verdict | Parts pass until the check ends |
| **Check before the first pass on each version, and cache** | No part passes unchecked | One more search for that verdict |

**Cost.** Scoring 200 whole defects for each version would take seconds. A defect fails as long as one
patch does, so its 8 farthest patches give a lower bound on its score, and all defects together are
two parts' worth. Only a defect whose bound is within the threshold is read and scored in full, once
for each version. A replica does this before it switches. The cache holds scores, not verdicts,
because a recalibration changes the threshold within one version.

**Who is responsible.** The nearest rows of all patches would name nearly every contribution, since
most patches of a defective part are normal. So only the sampled patches are traced, and only those
that are now nearer than at the registration. If none is, the threshold has risen, and no
contribution is named. A second contribution with the same defect appears after the first is
retracted; finding it earlier would need a search that excludes a whole contribution.

**Overrides.** One that lasted for good would hide the next time that the defect enters the bank. One
for a single version would end every few minutes. It lasts until the defect fails again, which is
judged only on a finished calibration: during a recalibration the threshold is a lower bound, on
which the defect may fail briefly.

**Alerts** have only a problem's kind and subject, so each responsible contribution is a problem of
its own. The check of an idle line runs on the report thread, which every new version already wakes.
