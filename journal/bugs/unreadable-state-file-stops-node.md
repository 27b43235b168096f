# A state file that failed with EIO stopped the node at every start

**Found by** an independent tester of dependencies, with a flipped bit on btrfs.

**How it showed.** With an unreadable `progress` or `catalog`, the node exited with "Input/output error".

**Cause.** `read_checked_file` took only wrong bytes for corruption, but a checksumming file system returns
EIO in their place.

**Fix.** A checked file that fails twice with EIO counts as corrupt, and any other error is raised as before.
The same mistake kept a member with an unreadable etcd log from being replaced, and let one unreadable
revision mark fail every SQLite transaction.

**Cost.** None.

**Test.** `test_member_with_an_unreadable_file_is_replaced`.
