# Version numbers after a restore

## Problem

A backup at version 100 is restored after members have received version 120. P2 says that versions
increase strictly, and a version has one digest for ever. Reading the client showed what a plain
restore does: `fetch_model()` fails on its high-water mark, and a running member, which long-polls
with `after_version=120`, waits silently. No member trains, so version 121 never comes. A client
without a mark receives 100 after 120, and later a second version 101.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Restore as it was, and have members delete their state | 600 organizations must act, running members hang without an error, and P2 is broken on the wire. This was the first plan. |
| An epoch header that resets the mark | Automatic, but it is P2's violation made official, and every other client must learn it. |
| Fill the gap with empty rounds | Reports of rounds 101 to 120 would state digests that contradict what members received. |
| Skip numbers | Chosen. |

## How the skip stays small

The ledger, the archiver and the schedule assume consecutive rounds above the archive's watermark.
So the restore archives every committed round and puts the watermark at the end of the gap, and the
gap exists only inside the archive. The running server needed three changes: the archive index
stores its watermark, a missing archived round is `report_not_found`, and retention counts version
records instead of subtracting numbers, which would have expired every restored version at once.

Archiving on the operator's machine also removed a problem. Report revisions follow the metadata
revisions of evaluations, which a load would have had to reproduce with one transaction per
evaluation. The archive stores that order explicitly.

Leaving the aggregator's version fields alone would age history by the gap, which is at least 100
rounds, or 2.5 half-lives. They are shifted instead, so the size of the gap has no effect and its
estimate can be generous. A test compares three rounds after a restore, from 3 servers to 1 and from
1 to 3, with the same rounds on the original cluster: the weights agree within 1e-5.

## Numbers from the clock

Up to 0.4, the skip was the backup's age divided by the length of a round. Each input could be wrong: a second restore from an unlinked
directory, rounds shortened through the HTTP API, a slow clock. Each fix recorded more in the kits, and left a remainder.

A restore now starts at 100 times the seconds since the authority's certificate became valid. Every copy of the directory has that certificate,
so all restores share one scale without sharing a record. An epoch counter was rejected on paper: two restores of one backup choose the same one.

The cost is large numbers, from 6 × 10⁷ to 9.5 × 10¹⁰ when the authority expires, and ten times that for releases. They fit the 12-digit keys and
JavaScript's integers. Three readers counted through the gap, and had to change: the pages of `/v1/report-summaries`, the dashboard, and the final
audit of `layerfair verify`.

Nothing enforces fewer than 100 rounds a second. A round needs a download, an upload, an evaluation and several synced transactions in sequence,
and only the average since the previous restore matters.

## Keeping objects during a backup

Retrying with a new snapshot whenever an object has been collected needs no server state, but it
converges only if the link copies a round's new updates within a round: 40 GB in 10 minutes at the
reference load. A hold always converges, at the cost of disk space. It is written before the
snapshot and narrowed afterwards, so that releasing objects needs no comparison with it.

## Revocations

A backup restores credentials that were revoked after it. A warning would leave that leak in place
by default, so member commands save the member list in the administrator kit, and a restore prefers
the newer of the two. "Newer" compares (published version, audit entry count), not clocks; the count
alone repeats after a restore.
