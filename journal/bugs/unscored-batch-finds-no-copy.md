# A withdrawal found no copy of a batch that was summarized in an outage

**Found by** an independent tester of the clients.

**How it showed.** A second image of the withdrawn defect was sent, nothing was listed, and the
defect passed. It also showed once the nearest rows of the defect had left the bank.

**Cause.** Such patches have no stored distance. Until the withdrawal is published, their rows hide
each other's novelty, yet the search counted as final. Uploads also proceeded after a provisional
search.

**Fix.** Sent patches without a distance are treated like evicted ones, and a sync waits for the
withdrawal's version before it searches and sends.

**Cost.** In those cases a sync waits for one publication, or is incomplete and repeated.

**Test.** `test_withdrawal_of_a_batch_that_was_summarized_offline_quarantines_its_copy`.

**Retractions** had the same fault, which a tester of this fix showed: a sync before the retraction's
version sent 12 of 12 copies, after an outage and on a replacement PC. That sync now waits too. A
retraction that empties the bank gave every row a novelty of 0, so only equal patches counted as
copies; its other rows now stand in for the bank. The tests are
`test_retraction_of_unscored_rows_quarantines_their_copy` and the one after it.

**A failed request.** The same tester read that a sync still uploads if the withdrawal's own request
fails. The first test shows that with `error_type`. While a request is delayed and a search is
provisional, the sync now stops at the first new upload with a batch from before the withdrawal.
Later uploads wait behind it. A permanent refusal stops none, since only a retraction ends it.

**Nodes of 0.4.0** do not serve withdrawn rows, and their refusal also skipped the wait for the
withdrawal's version. An independent tester of these fixes showed that the copy was then published, and
not listed. The sync now waits there too; `has_old_nodes` in the first test shows it.
