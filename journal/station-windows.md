# Stations on Windows

## Problem

Line PCs run Windows, and the package could neither be installed there (uvloop) nor imported
(`fcntl`). A search of the source and `mypy --platform win32` listed the POSIX calls. Running a
Windows Python under Wine found two more that neither had shown:

- The kernels called `usleep` by name while paused. LLVM ended the process with "Symbol not found"
  at the first search. They now call `Sleep` there.
- `TCP_KEEPIDLE` and its companions exist in the `socket` module, but the system can refuse them,
  and then every connection failed.

I expected trouble from the Windows calling convention for vector arguments. There was none, since
kernels pass vectors only to each other.

## The directory lock

| Option | Result |
| --- | --- |
| The `filelock` package | Not built. It locks a file, so a process of release 0.2.0, which locks the directory, would not be excluded. |
| `msvcrt.locking` | Not built. No test on Linux could run it. |
| SQLite everywhere | Not built. A POSIX record lock is lost when its process closes any descriptor of the file, as a copy of the state directory does. |
| `flock`, and an exclusive SQLite transaction where `fcntl` is absent (kept) | No new dependency, and the Linux tests run both. |

## Files

Windows neither renames nor deletes an open file. `AtomicFile` now closes its file first, a rename
is retried for a second, and a cleanup leaves an open file to the next one. A directory is synced
through `_O_OBTAIN_DIR`. An error of that sync is ignored, because it needs write access to the
directory and not every file system has it. Wine cannot show what survives a power loss on NTFS.

A cached kernel's name no longer holds its function's, which saves up to 50 of a path's 260
characters. `refbank verify` stays on Linux, because its kernel calls `pread`.

## Running it under Wine

Debian 12's Wine 8.0, conda-forge's `win-64` Python 3.11 and PyPI's `win_amd64` wheels needed:

- `winecfg -v win10`.
- `WINEDLLOVERRIDES=ucrtbase=n,b`, for the C runtime that comes with that Python. Wine's own lacks
  `crealf`, which NumPy calls.
- A `bcryptprimitives.dll` that forwards `ProcessPrng` to `advapi32.SystemFunction036`, linked from
  a three-line definition file. blake3 and cryptography import it, and Wine 8.0 has none.

158 search tests passed. The five tests of the kernel cache did not run to their assertions, because
their own code is written for POSIX.
