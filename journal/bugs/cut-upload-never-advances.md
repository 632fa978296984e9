# An upload whose connections were cut early never advanced

- **Found by:** a model tester of the member's client.
- **How it showed:** After 48 attempts that delivered 6 MB, the server held 0 bytes.
- **Cause:** Once a connection is lost, aiohttp raises instead of returning the bytes that it has buffered.
- **Fix:** The spool takes those bytes first.
- **Cost:** It calls a private method of aiohttp's `StreamReader`, which has no public equivalent.
- **Test:** `tests/server/test_cut_uploads.py`.
