# Retractions and revocations that a backup lacks

**Problem.** A restore undid every retraction and revocation made after the backup, and printed
nothing about it. The defect passed again, and with the original bundles a revoked token worked again.

| Option | Result |
| --- | --- |
| The station logs the lost retraction, and an administrator repeats it | The first release. Someone must read 720 logs |
| `retract` and `revoke` append to a file that `restore` replays | Not built: it misses the Python and HTTP interfaces and other administrators' machines, while appearing complete |
| The station presents a retraction signed by the old cluster | Not built: a new cluster has a new secret, and cannot verify it |
| **The station repeats the retraction** | It already stores the fact. Its role may now retract its own contributions, if they were acknowledged before the restore |
| The restore revokes every listed credential | Irreversible for 720 stations, and misses tokens issued after the backup |
| **The restore refuses a cluster with the old keys** | A new secret invalidates every old token. `--keep-credentials` overrides the refusal, and `--revoke` applies before any data is loaded |

The cost: after a restore, a stolen station token can retract that station's earlier contributions.
It could already add arbitrary vectors, which is worse.

A retraction that no station saw exists only on the lost disks. The command prints the backup's time
and asks for those to be repeated.
