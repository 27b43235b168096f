# The status omitted a follower that no longer copied (P4)

**Found by** an independent tester: after SIGTERM, after another follower's restart, and behind a paused `--verify`.

**Cause.** A follower without an error was forgotten when it ended, each registration dropped all stopped followers,
and the heartbeat had errors but no progress.

**Fix.** A stopped follower stays listed until it returns, or until a single run, which is the way to retire one. The
heartbeat reports a due pass that has made no progress for 30 s, and a first pass that fails. The age of the oldest
uncopied change would have been simpler, but a healthy pass over gigabytes exceeds any fixed limit.

**Cost.** Restarting a follower lists it for those seconds. One upload to S3 of over 30 s is listed while it lasts. A
scheduled single run to another target also ends the problem.

**Tests.** `test_a_follower_without_progress_is_listed`, `test_a_stopped_follower_stays_listed_while_another_restarts`.
