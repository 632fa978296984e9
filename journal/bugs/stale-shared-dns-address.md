# An unwritable file kept a server's old DNS address in use

- **Found by:** a review of the [shared addresses](dns-outage-stops-workers.md), in a unit test.
- **Symptom:** With a full temporary directory and lookups slower than 0.1 s, a process never used a peer's new address.
- **Cause:** The shared file took precedence over the process's own result, and a failed write left it outdated.
- **Fix:** After a failed write, the process uses only its own results for that name.
- **Test:** `tests/processes/test_event_loop.py::test_unwritable_shared_address_does_not_override_a_newer_lookup`.
