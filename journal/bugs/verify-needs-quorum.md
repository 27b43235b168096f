# `refbank verify --version` needed a quorum

**Found by** an independent tester of the clients.

**How it showed.** With two of three voters down, it and `contributions trace` failed. Both worked in
0.4.0.

**Cause.** `list_manifests` and `trace_vector` had become quorum reads. `verify` used the first only to
decide whether to check the shards.

**Fix.** `verify` uses `get_status`. `trace` has `--no-from-quorum`, which its error names. An
automatic fallback was rejected: it would again show a retracted row as not retracted, with exit status
0.

**Failed attempt.** With `survey_heads`, a second tester found that `verify --version` refused a retired
part type and a reused name: `test_verify_accepts_a_retired_part_type_and_a_reused_name`.

**Cost.** One status request, which takes some seconds in an outage.

**Test.** `test_verify_and_trace_work_without_quorum_reads`.
