# A member whose connections took over 1.5 s never completed a request

- **Found by:** a model tester of the member's client.
- **How it showed:** Behind a proxy that answered CONNECT after 2 s, every attempt timed out.
- **Cause:** The connect timeout was fixed, and relied on a probe's connection, which servers close for an unknown
  caller. With one server down, probes that took over 2 s were also discarded.
- **Fix:** The timeout is three times the server's latest measured connection, and grows with each failure. A probe
  stays eligible until it ends. Probes use a rotated credential. `member.sh` doubles its limit up to 48 s.
- **Cost:** None on fast links. Each step of a connection must still take under 20 s.
- **Test:** `tests/client/test_client_slow_links.py`.
