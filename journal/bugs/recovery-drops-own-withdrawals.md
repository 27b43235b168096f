# A recovery dropped its own node's withdrawals from an upload that the newest store lacked

**Found by** an independent tester of recoveries, in the code. Reproduced with a real node and a simulated second store.

**How it showed.** After the upload's resend and approval, nothing kept the withdrawn row out of the bank.

**Cause.** Stores can diverge. The merge takes an older store's deferred withdrawals only for uploads that the newest
one holds. Other voters repeat the rest when they return, but the recovery replaces its own node's store.

**Fix.** The recovery writes them as entry copies, as a returning voter does, so the node repeats them once it is up.

**Rejected.** Merging all of them: the record of an upload that was approved meanwhile would stay forever, and would
remove no row from a published contribution.

**Test.** `test_recovery_keeps_its_own_withdrawal_that_a_newer_store_lacks`.
