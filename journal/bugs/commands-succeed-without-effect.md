# Commands exited with 0 although they added or removed nothing (N7, N15)

**Found by:** an independent tester.

**How it showed.** `contribute` of a retracted file named a version. On a restored cluster, `contributions
retract` accepted a mistyped ID. A second `review reject` with `--retract-recent` retracted nothing.

**Cause.** Each printed a note, and returned normally.

**Fix.** All three exit with 1. A restore needs retractions of unknown IDs, so the command refuses only an ID
that agrees with a listed one in half of its digits, or that another part type has. Requiring an option for every
unknown ID was rejected, since it breaks the documented steps after a restore. A wholly wrong ID is therefore
still accepted there, with the note that it is unmatched.

**Cost.** An unmatched retraction lists the part type's contributions, and asks each other part type.

**Test.** `tests/cli/test_commands_without_effect.py`.
