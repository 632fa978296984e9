# One flipped bit in a scratch file published a wrong replacement model

- **Found by:** a model tester of the core.
- **Symptom:** After a flip on the receiving server during `model replace`, every member got a value of 1.7e38, or nobody could read the version.
- **Cause:** The upload was verified, but its copy in the published layout was written, hashed and read again without a check.
- **Fix:** That copy is in memory.
- **Cost:** The receiving server holds the model in memory once, instead of on its disk.
- **Test:** `tests/storage/test_damaged_replacement_files.py`
