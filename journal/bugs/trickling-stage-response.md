# A trickling response held a round for up to an hour

- **Found by:** a review of the fix for [long responses](slow-stage-response-excludes-server.md).
- **Symptom:** One byte of a solve's response every 8 s kept its stage alive until the timeout of 3,600 s, since a solve has no hedge time.
- **Cause:** Any received byte restarted the timer of a lost stage.
- **Fix:** Each byte only subtracts its time at 16 kB/s. The timeout still doubles with each failure, so a link that is slower than that finishes eventually.
- **Test:** `tests/compute/test_slow_responses.py::test_response_that_trickles_fails_its_stage`.
