# `rotate-secret` asked to reissue the token that it renews itself

**Found by** the developers, in a rerun of an independent tester's script for interrupted rotations.
No release had it.

**How it showed.** The command listed `admin` among the credentials to issue again, and
`refbank credential create admin` then made a station's credential of that name.

**Cause.** The first administrator had become a listed credential, and every listed administrator ends
with the old secret. But `--finish` writes a new token to `client.toml`.

**Fix.** The list omits the credential of that file. It costs nothing.

**Wrong guess.** The failing test was first taken as outdated, and changed to expect `admin`. It has its
original assertion again.

**Test.** `test_a_rotation_lists_the_ending_credentials_and_revokes_a_removed_node`.
