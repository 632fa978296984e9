# Delayed requests replaced a damaged shard by one with a hole

**Found by.** A model reviewer suspected it, and a model tester of disk faults confirmed it.

**How it showed.** The delayed first and last requests of a shard arrived after it had been marked as damaged. They
replaced it and cleared the mark. The loss of one server then lost the update.

**Cause.** The first request creates the file and the last seals it, and nothing checked the records between them.

**Fix.** A file that would replace a damaged shard, or in which `SEEK_HOLE` finds a hole, is sealed only if every record
verifies. The second condition covers a shard that was deleted before the duplicates arrived.

**Cost.** The repair of a damaged shard reads it back once. An ordinary write costs one `lseek`.

**Test.** `tests/storage/test_shard_verification.py::test_late_duplicates_do_not_replace_a_damaged_shard` and
`test_late_duplicates_do_not_recreate_a_deleted_shard`.
