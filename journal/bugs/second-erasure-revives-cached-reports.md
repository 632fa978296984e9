# After two erasures, a server served reports that it had cached before the first

- **Found by:** a model tester of the core.
- **Symptom:** A report named erased members again.
- **Cause:** The caches' key was the inode of the archive's index. Each erasure rebuilds that file, and ext4 gave the
  second rebuild the first inode.
- **Fix:** The key also has the erasure count that the index stores.
- **Test:** `test_cache_key_of_the_index_changes_with_an_erasure_although_its_inode_does_not`.
