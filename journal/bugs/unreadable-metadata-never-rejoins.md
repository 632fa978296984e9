# A read error in the metadata stopped a server for good

- **Found by:** a model tester of disk faults.
- **Symptom:** With EIO in `record.json` the server exited, and with EIO in the Raft log etcd restarted for ever.
- **Cause:** Only missing and unparsable files counted as damage.
- **Fix:** EIO, EBADMSG and EUCLEAN count as damage, also in the version file, the identity's copy and the revocation
  list. That verdict is not stored, since a passing fault of shared storage must not condemn every disk.
- **Cost:** None.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_server_with_an_unreadable_file_recovers`.
