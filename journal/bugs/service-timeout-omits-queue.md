# The service's inspection timeout omitted the wait for a thread

**Found by** an independent tester.

**How it showed.** While all 16 inspection threads were occupied, a request waited without limit, and then got its
whole `timeout_seconds`.

**Cause.** The timeout began in `Station.inspect_part`.

**Fix.** It begins once the body has arrived. A request that gets no thread in time is inspected on another pool with
a timeout of 0, so that the audit trail has its verdict.

**Cost.** Under overload, a part may be `not_inspected` on time instead of being judged late.

**Test.** `test_the_wait_for_a_thread_counts_toward_the_timeout`.
