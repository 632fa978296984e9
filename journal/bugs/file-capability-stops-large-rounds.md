# With a file capability on Python, rounds of 724 or more rows never finished

**Found by** a model tester of the fixes, who used `setcap` to let a server listen on port 443. The fix for
[deleted-temporary-directory-stops-rounds](deleted-temporary-directory-stops-rounds.md) caused it.

**Cause.** Workers open large Gram matrices through `/proc/PID/fd`. Linux forbids that for a process that is not dumpable,
which a file capability causes.

**Fix.** Server processes make themselves dumpable. Tracing one still needs its user and its capabilities.

**Cost.** Such a server can now write a core dump, like any other.

**Test.** `tests/processes/test_shared_matrices.py`
