# member.sh --release destroyed the deployed model if the write failed

- **Found by:** a model tester of the member's client.
- **How it showed:** On a full file system, the previous release became a truncated file.
- **Cause:** Across file systems, `mv` deletes the destination and then copies.
- **Fix:** The release is copied beside the destination, synced and renamed.
- **Cost:** Space for both releases during the copy.
- **Test:** `tests/examples/test_curl_faults.py`.
