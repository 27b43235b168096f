# The OpenAPI files gave no width for integers

**Found by** an independent tester of restores, by reading; no generated client was run.

**Cause.** Common code generators for C# and Java map an `integer` without a format to 32 bits. Such a client
works until a restore or a recovery, after which version numbers and vector IDs exceed that.

**Fix.** Both files declare every integer as `int64`. No request or response changes.

**Test.** `test_every_integer_is_declared_with_64_bits`.
