# Other local users could read the archive's index

**Found by.** A model tester of access control.

**How it showed.** In a data directory that already had mode 0755, the index, which names members, had mode 0644.

**Cause.** Only a directory that the server created got mode 0700, and SQLite creates files with the default mode.

**Fix.** The index has mode 0600, and `shards-v1` and `scratch`, which holds models, have mode 0700. Existing ones are
changed at start-up.

**Cost.** None.

**Test.** `tests/archive/test_damaged_index.py::test_no_file_of_an_existing_data_directory_is_readable_by_others`.
