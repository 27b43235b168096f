# Accepted values ended commands in tracebacks

**Found by** independent testers of access and permissions: `approved_at` in milliseconds, arguments
in Latin-1, an ASCII locale, and a `--limit` above 2^63.

**Cause.** The calendar, the JSON encoder, standard output and SQLite each raised an error that no
command handled.

**Fix.** Such a time is printed as a number; uploads stay accepted, so that a wrong clock stops no
station. Output escapes what it cannot encode, other such text is refused in one line, and the limit
is clamped.

**Cost.** None.

**Test.** `tests/cli/test_unusual_values.py`.
