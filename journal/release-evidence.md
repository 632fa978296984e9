# Retained releases and attachments

## Problem

The servers kept only the current release's weights, a member's kit could export nothing, and preprocessing was not versioned with the
weights. The settings for members hold 2,048 bytes, which a vocabulary of 500 codes exceeds.

## Decisions

These follow from the existing invariants. No option was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where are retained releases recorded? | One key each, written by the transaction that adds the release. | A list in `Releases`, which every download reads. |
| How does a member download an old one? | A route by number, without client state. | `fetch_release(number)`, whose high-water mark and cached copy belong to the current release. |
| Where are attachments stored? | As metadata values by digest. Large ones become objects, and backups and moves carry them, with no new code. | Objects of their own, which need a root for garbage collection. Inside the model file, whose header is part of every version's digest. |
| Which files does a release have? | Those whose `first_version` is at most its version. | Those at the time of the release, which are wrong for an administrator's release of an old version, and for a rollback. |
| How does a training member notice a change? | The loop compares its files with the list, in one request a round, if it was given them. | Nothing, so that members would train on old features while releases name the new ones. |
| How long is the comparison behind a release kept? | As before, for the last 20 candidates. The release's own report and reason are kept for ever. | As long as the weights. Each has two evaluations per member, and a backup reads all of them at once. |

The first version missed that a large value which is lost on most servers fails every read of all metadata, and so every backup and move. The coordinator
now drops such an attachment's content, as it does a lost report, and attaching the same file writes it again.

Old revisions of attachments are never deleted. Only an administrator can add one, of at most 8 MiB.
