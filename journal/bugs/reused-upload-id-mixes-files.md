# A reused upload ID got a mixture of two files acknowledged

**Found by.** It was a known issue, which a model tester of the client confirmed.

**How it showed.** A second file was started and cut under the first one's upload ID. It resumed at the first one's
offset, and 60% of the next version had the first file's sign.

**Cause.** A partial upload was named only by member and upload ID, and a request at offset 0 kept the old bytes.

**First attempt.** A request at offset 0 started a new file, and a trailer bound the file to the update ID, base version
and size. Two files that agreed in all of those were still mixed if the second never sent its first byte.

**Fix.** A resumed request states the SHA-256 of the bytes that it omits. The server copies its own bytes to a new file,
and continues only if they have that digest. No two requests write one file any more, so the trailer is gone, and the
offset is the file's size.

**Rejected.** The whole file's digest, which finds a mismatch only after the rest has been sent. Comparing an overlap,
which misses files that differ before it.

**Cost.** Each resumption hashes the prefix on both sides, and copies it once. Clients before 0.5 send no digest, so they
get `upload_offset_mismatch` and start again at offset 0: without the client's help, a server cannot know the bytes that a
request omits. On a link that cuts every upload they must upgrade, and `member list` names them.

**Test.** `tests/server/test_partial_uploads.py`, `tests/upgrade/test_interrupted_transfers.py`.
