# Old versions of Typer took a URL for a path (D10)

**Found by.** An independent tester.

**How it showed.** On Typer 0.20, `cluster init --directory s3://bucket/keys` wrote the secrets to `./s3:`.

**Cause.** `_require_local_path` needs `process_value` to return a `Path`. The tester found that it does not up to
0.28.0, and does from 0.29.5.

**Fix.** The lower bound is 0.29.5. CI still runs only with the newest versions.

**Cost.** A newer Typer.

**Tests.** tests/cli/test_remote_paths.py, of which eight fail on 0.20.
