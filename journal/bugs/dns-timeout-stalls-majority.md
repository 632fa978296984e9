# DNS timeouts for a lost server stopped the intact majority

- **Found by:** a model tester of installations outside the tests' setup.
- **Symptom:** With lookups of one lost server's name timing out, the other two closed at most one round in 120 s.
- **Cause:** uvloop resolves every name on two libuv threads per process. Lookups of the lost name occupied both.
- **Fix:** `ServerEventLoop` runs one lookup at a time for each name, on its own thread. It keeps the last address while
  a lookup fails or takes over 0.1 s. The same case then had 110 rounds in 120 s, and a longest stall of 2 s.
- **Rejected:** A larger `UV_THREADPOOL_SIZE` also helped, but not against an outage of all names. A resolver for each
  aiohttp connector would miss the streams, the probes and any new connector.
- **Limit:** A server that starts during a DNS outage has no last address. Its processes [share theirs](dns-outage-stops-workers.md).
- **Test:** `tests/processes/test_event_loop.py`.
