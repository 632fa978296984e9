# A cancelled connection attempt was logged as an error

- **Found by:** `tests/server/test_server_log.py`, once, on an overloaded machine.
- **Symptom:** A server logged "Fatal error on SSL protocol" with "the handler is closed". Nothing had failed.
- **Cause:** If `create_connection` is cancelled just as its TLS handshake ends, uvloop closes the socket and then writes the
  handshake's last message to it. Any timeout, hedge or shutdown can cancel at that moment.
- **Wrong guess:** A write after a connection reset. uvloop discards those silently.
- **Fix:** The log omits that one error.
- **Test:** `tests/processes/test_cancelled_handshake.py`
