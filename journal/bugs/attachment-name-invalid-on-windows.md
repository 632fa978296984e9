# An attachment could have a name that Windows cannot store

- **Found by:** reading the code. It was not run on Windows.
- **Symptom:** `attachment add` accepted `aux.json`, `NUL` and `scales.json.`. Windows takes the first two for devices and drops the final dot, so an export there would lack the file or overwrite another.
- **Cause:** The check covered only the characters, the export's own names, and names that differ in case.
- **Fix:** The server refuses such a name for a new file. One that is already attached can still be replaced, downloaded and removed.
- **Test:** `test_bad_requests_are_refused_with_their_cause`
