# Groups without redundancy, and names that differ by case

Groups `a`, `a` and `A` made a group of one node. Being empty, it then received a part type.

| Question | Options | Choice |
| --- | --- | --- |
| Names | Fold the case everywhere, or refuse new near-duplicates | Refuse. Folding would merge two existing part types |
| Which sets need three nodes | Groups only, or the voters too | Both, once the cluster has three storage nodes: `voting = true` on one node makes it the only voter |
| A new group's first node | Refuse; add three at once; ask for intent | `--new-group`, and placement avoids a group below three. Three at once would still join one at a time, so placement has to be safe anyway |
| Removal down to two | Always refuse, or only for a working node | Only for a working node that is not being replaced. A dead node gives no redundancy, and removing it is the way to repair the group |
| A backup with `door` and `Door` | Refuse or exempt | Exempt: the names are not new |
| Station IDs | Check at each upload, or when the credential is made | At the credential, which fixes a station's ID. Refusing an upload would strand a station's outbox for a harmless second ledger name |

A part type's creation and a change of members now each depend on the other's key. Before, the last
node of an unused group could be removed while a part type was being placed on it.

## One list of problems

The status has one list of (kind, subject, message), from which the command, the page and one metric
follow. The kind is a string and not an enumeration, so that an older client decodes a newer node's
status.
