# A backup held all attachments in memory

**Found** by a tester: a backup of 80 revisions of 8 MiB took 3.3 GB in one process. A review measured 1.4 GB in an HTTP worker and 1.0 GB in `backup create` for 30 revisions.

**Cause.** Attachments are values of the metadata, and a backup's manifest is one JSON document with every value. Revisions are never deleted.

**Fix.** The servers already store a large value as an object, behind a pointer. The manifest now keeps an attachment's pointer and lists its object, so backups, encryption and moves
copy it like any other, and a move does so before the seal. Loading writes the pointer with its owner record, or omits it if the object was lost. Earlier backups have the values, and load as before.

With 30 revisions of 8 MiB, `backup create` now takes 102 MB instead of 1,045, and the server's largest process 197 MB instead of 1,413.

**Not changed.** Revisions of up to 192 KiB stay in the manifest, as they do in the metadata's database. A restore rewrites other large values, so they stay too.

**Tests.** `tests/admin/test_backup_attachments.py`. `tests/releases/test_release_exports.py` restores and moves a large attachment.
