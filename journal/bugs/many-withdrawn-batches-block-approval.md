# A held upload with over 64 withdrawn batches could not be approved

**Found by** an independent tester of the core, by reading.

**How it showed.** A station recorded 70 withdrawn approvals whose rows were in a held upload. Each
approval of that upload then failed after its timeout of 60 s.

**Cause.** Each batch became one withdrawal in the acknowledging transaction, which has room for 64.
The error told the station to resend the other rows, which it does not do for a held upload.

**Fix.** If they do not fit, `create_late_withdrawals` merges them into one withdrawal.

**Cost.** That withdrawal names rows, but no batch. The limit of 100,000 withdrawn rows remains, and
its error now says to reject a held upload.

**Test.** `test_approval_applies_more_withdrawn_batches_than_fit_one_transaction`.
