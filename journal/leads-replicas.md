# Testers' leads on replicas, verdicts and the service

| Lead | Result |
| --- | --- |
| The floor and the shift file can hang a verdict | Fixed: [the floor](bugs/stalled-disk-hangs-floor.md), [the shift](bugs/stalled-disk-hangs-shift.md) |
| One audit record that cannot be encoded blocks all later ones | Reproduced with a surrogate in a verdict's reason, as from a file name that is not UTF-8. Such characters are now replaced; see `test_reason_with_a_surrogate_blocks_no_later_record` |
| A neighbor's large download over a slow link keeps a station on an old version | From the code: on another file system it now has [another lock](bugs/stalled-neighbor-keeps-download-lock.md). On the same one, it links the blobs that the station has, so it downloads only what both need |
| After a restore, a station passes a defect whose retraction it has seen | [Reproduced and fixed](bugs/restore-passes-retracted-defect.md) |
| A proxy that buffers megabytes makes a slow export fail | Reproduced: at 120 kB/s, 12 MB failed with a buffer of 8 MiB, and arrived with one of 128 KiB. That proxy reads nothing for over 15 s, so the node sees the complete stall that docs/security.md says it ends. The call raises `UnavailableError`. Unchanged, since a longer limit would let any stalled reader keep the node's memory |
| The nodes' HTTP API does not check that URLs are UTF-8 | Ruled out on a node. Raw bytes get 400. So do percent-encoded ones in a name, an ID or `extractor_id`, the only free text in a URL. A `station_id` filter matches nothing, like any unknown one |
| `verify --version` through a stale node takes an old version for the head | From the code, no wrong answer: it then checks that version's shards too, or fails to download them. A head is never taken for an old version, so no check is skipped |
| `Client` copies a GPU tensor on its own thread | [Fixed](bugs/tensor-copied-on-client-thread.md) |
| Without a free descriptor, intact row files are reported as damaged | From the code, no loss and no wrong answer: the part is refused or scored on the cluster, and the repair verifies a file before it deletes one. Only the reason is misleading |
| A node with a full disk does not forward `POST head-checks` | Reproduced: it answered "I/O error" for a head that its history lacked. It now forwards; see `test_a_head_is_checked_by_a_writable_node` |
| A scoring-only node could not serve a bank in an outage right after a retraction | Not reproduced. The only storage node was paused right after the acknowledgement or the publication of a small or a large retraction. A plant's node scored at once, after 10 s and after a restart, also if it had missed that version. It refused only the banks whose `sites` do not name its plant, which it never loads |
