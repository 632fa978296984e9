# One wait on over 65 prefixes could miss a change

**Found by.** A model reviewer of the metadata client. No caller was known.

**How it showed.** A wait on 100 prefixes timed out although one had changed.

**Cause.** Subscribing to a later prefix evicted an earlier one of the same wait, which had no waiter yet.

**Fix.** The eviction runs once per wait, and spares that wait's prefixes.

**Cost.** None.

**Test.** `tests/metadata/test_change_notifier.py`.
