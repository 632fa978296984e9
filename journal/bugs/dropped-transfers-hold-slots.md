# Silently dropped transfers used up a member's request slots

- **Symptom:** A proxy stopped forwarding each connection after 1 MB of a 24 MB download. Each dead handler kept one of the
  member's eight slots for 120 s, so the ninth attempt got 429. Uploads, evaluations and long polls did the same.
- **Cause:** Only a timeout ended a request whose client had vanished, and that timeout must suit the slowest link.
- **Fix:** A request without a slot waits up to 5 s in a bounded queue, and says so in the workers' shared memory. That
  credential's transfers then reset their connections if they have waited 3 s for the client with no byte moved, by the
  kernel's TCP counters. Long polls have slots of their own, and end early with 204.
- **Rejected:** A transfer ID that a retry repeats, since released clients send none. A shorter timeout, which also ends
  live transfers that nobody is waiting for. Evicting the oldest request, which may be the only live one.
- **Cost:** At the limit, a live transfer that pauses for 3 s is reset and must resume, and a 429 can take 5 s.
- **Limit:** Behind a reverse proxy, the server sees only the proxy's connection.
- **Test:** `tests/server/test_member_limits.py`, `tests/upgrade/test_interrupted_transfers.py`
