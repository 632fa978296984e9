# Erasure and encrypted backups

**Problem.** After a revocation, old reports and new backups still had the member's ID, and backups were plain files.

## Erasure

| Option | Outcome |
|---|---|
| Hide the ID when a report is read | Rejected: it deletes nothing. |
| Delete the member's scores | Rejected: the published fairness scores could no longer be recomputed (P5). |
| Rewrite every record at once | Rejected: the coordinator and the workers cache recent rounds, and a rewritten evaluation changes its order of arrival. |
| Delete the member's record, wait until its rounds are archived, and rewrite the archive | Chosen. It takes about 40 rounds. |

A retired model archives nothing more, so its last rounds are rewritten in place. `arrival_index` keeps the order of their evaluations.

Replacing every JSON string that equals the ID would also change update IDs, version numbers and metric names, for an ID such as `17` or `auc`. The
rewrite therefore follows the records' fields. A new dict with text keys counts as keyed by member unless it is listed, so that a new field is erased by default.

**Wrong guess:** that no new round names a member without a record. Each commit carried the scores of every member that is not enrolled, and the first
test still found the ID in round 168. Commits now carry those of revoked members only. A member that becomes eligible for a named model again
therefore has no last known scores there until it evaluates.

A restore must recognize an erased member without its name. A hash of the ID would not hide it among 5,000 known credit unions, so the hashes of its credentials are kept.

Not measured: the rewrite of a large archive.

The ID also stayed in [the metadata's unused space](bugs/erased-id-in-metadata-files.md).

## Encrypted backups

Each file is encrypted by itself, so an interrupted backup resumes, and `SHA256SUMS` can be checked without a key. One encrypted tar file would allow neither.
pyrage encrypted 586 MiB/s on one core, in memory, in one run.

pyrage 1.4.0 ignores an error in the last write of `encrypt_io`: with a writer that fails after 10 bytes, encrypting 2,000 bytes returns normally.
A full disk would have left a truncated file with a matching checksum. The writer now records its error and raises it afterwards.
