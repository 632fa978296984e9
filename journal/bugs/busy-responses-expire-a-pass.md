# Busy responses made a healthy server exceed the hedge time

- **Found by:** a review of the owners' passes. It was shown with three `PassService` objects, not on server processes.
- **How it showed:** While solves occupied the workers of a majority, the server that did run a pass was excluded if that took over 25 s.
  While they occupied a minority, every other server computed the whole pass again every 5 s.
- **Cause:** A busy response counted as a finished pass, which started the others' hedge time, and the owner repeated its request to all servers.
- **Fix:** The request is repeated only to the busy server, and each repetition restarts the hedge time.
- **Cost:** None.
- **Test:** `tests/compute/test_pass_service.py`.
