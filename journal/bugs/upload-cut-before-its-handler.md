# An upload that was cut before its handler started was logged as an unexpected error

- **Found by:** the crash tests, with an experimental [TLS transport](../transfer-cpu.md) that reports a lost connection sooner.
  It was not seen with the event loop's transport, which has the same order of events in a shorter window.
- **How it showed:** `RuntimeError: Connection closed.` in the server's log.
- **Cause:** aiohttp fails a request's body on a lost connection only once its handler runs.
- **Fix:** The spool treats that error as a reset.
- **Test:** `tests/server/test_spool.py::test_connection_lost_before_the_handler_starts_keeps_its_bytes`.
