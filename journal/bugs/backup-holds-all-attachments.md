# A backup holds all attachments in memory

**Found** by a tester: a backup of 80 revisions of 8 MiB took 3.3 GB in one process. A review measured 1.4 GB in an HTTP worker and 1.0 GB in `backup create` for 30 revisions.

**Cause.** Attachments are values of the metadata, and a backup's manifest is one JSON document with every value. Revisions are never deleted.

**Open.** No fix was tried. Listing large values as objects would change the format of backups and the protocol of moves.

**Test.** `test_manifest_of_a_backup_does_not_hold_all_attachments` is expected to fail.
