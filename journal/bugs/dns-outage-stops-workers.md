# During a DNS outage, the loss of one server stopped the rounds

- **Found by:** the fault campaign, in the first run of its kind `dns_outage`.
- **Symptom:** The lookups of all names timed out, and one of three servers was killed. The other two acknowledged updates, but published no version for 71.9 s, until the outage ended.
- **Cause:** Each process kept [its own last addresses](dns-timeout-stalls-majority.md). A compute worker of a healthy cluster may never have connected to another server,
  so it had none when it had to fetch the lost server's tiles. A restarted worker had none either.
- **Fix:** A server's processes share each name's last addresses, in a file in their temporary directory. The same run then had a longest stall of 1.8 s.
- **Rejected:** The data directory would also cover a server's restart, but etcd resolves the names by itself, and would still not connect.
- **Test:** `tests/processes/test_event_loop.py`, and the campaign `dns_timeouts`.
