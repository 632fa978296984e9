# An erasure made a server directory of 0.5.0 unusable

- **Found by:** a review of [the removal of IDs from `bootstrap.json`](erased-id-stays-in-bootstrap-file.md).
- **Symptom:** After the current `member erase` against servers of 0.5.0, a server that ran from the deployment directory exited at each start: "`bootstrap.json` has the unknown field 'deployment_id'".
- **Cause:** The command rewrote that file whichever release the servers ran.
- **Fix:** It does so only if the servers list pseudonyms, which came with that field. Upgraded servers rewrite their own files at their first start.
- **Test:** `tests/upgrade/test_released_erasure.py`
