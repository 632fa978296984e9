# A whole download ended seconds after the publication

- **Found by:** the benchmark on separate machines. From 15 servers it ended 8.4 s after the close, against 6.2 s at cd14299.
- **Symptom:** The download ended 2.5-5.0 s after the first member's response.
- **Cause:** Not the client's partial file, which costs 0.06-0.08 s for 100 MB. On nine servers the transfer took 0.5 s, after five serial metadata requests that
  competed with all members' evaluations. Since cd14299 such requests also wait for a merged batch, which probably explains the regression.
- **Fix:** [Two requests](../close-path.md) instead of five. With 900 live members on three servers, the download ends 0.6 s after the publication instead of 2.8.
  It was not measured again on 15 servers.
- **Cost:** An expiring long poll reads one more key.
- **Test:** `tests/server/test_metadata_operations.py`
