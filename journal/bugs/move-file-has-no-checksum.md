# A forwarder trusted a damaged `moved-v1.json`

- **Found by:** a model developer, by reading.
- **Cause:** The file had no checksum, so a flipped bit could change an address.
- **Fix:** It has one. If that fails, the server reads the move from its sealed metadata again.
- **Cost:** That needs a majority of the old servers. A file of 0.3 has no checksum until its addresses change.
- **Test:** `tests/server/test_damaged_move_file.py`, which covers the file, and not a running forwarder.
