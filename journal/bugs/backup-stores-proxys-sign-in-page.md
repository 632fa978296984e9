# A backup or a move stored a proxy's sign-in page as the data

- **Found by:** a model tester of the operator's commands.
- **Symptom:** Behind a proxy whose session expired after the snapshot, `backup create` and `backup verify` succeeded
  with every object replaced by HTML. A repeated `move finish` activated such data.
- **Cause:** `stream_download` appended any successful response until it had the object's size, and the checksums were
  of the received bytes.
- **Fix:** It requires the binary media type and the expected length. `backup verify` and a restore also compare each
  published model with its digest, which finds such backups of earlier releases unless they are encrypted.
- **Test:** `tests/admin/test_proxied_backups.py`.
