# During a rolling upgrade from 0.3.0, a server answered 500 (open)

- **Found by:** a model tester of recorded histories.
- **Symptom:** Seen once, and not reproduced: `GET /v1/model` got 500 instead of 503.
- **Cause:** Apparently, a server that still ran 0.3.0 read a migrated value, and could not decode its checksum.
- **Fix:** None yet.
- **Test:** None yet.
