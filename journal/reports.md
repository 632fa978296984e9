# Anonymous reports, headline figures and broken versions

## Problems

- A member's recall, precision and row count give its exact number of positive rows, and every member
  could read them beside its name.
- When the 60 worst of 600 members stopped evaluating, the worst 10% rose from 47% to 83.5%. With rare
  positives, the highest mean accuracy belonged to a version that flagged almost nothing.
- A version with a NaN loss for everyone got no evaluation and no update, so its round never committed
  and the next never closed. A rollback waited behind it.

Most options below were decided by argument. Only those with figures were measured.

## Visibility

| Option | Outcome |
|---|---|
| Stable pseudonyms | They follow a member between rounds. |
| Pseudonyms by rank, inside `members` | Old programs would keep running and silently join unrelated members across rounds. |
| Deleting known fields from the whole report | Every new field would be disclosed by default. |
| **Building a second report from permitted fields, with one sorted list of accuracies** | Chosen. A new field of `Report` fails the type check until someone decides who gets it. |
| Rounding the other members' accuracies | It would hide the row counts that divide exact fractions, but a member could no longer recompute the fairness score. |
| Rounding, then an affine map that restores the mean and variance | It can leave [0, 1], and an exact mean gives a late member's exact accuracy by subtracting two revisions. |
| Rounding to 0.001, then moving each value by at most 0.0005 until Jain's index is exact (until 236e18a) | The exact indexes of two revisions determine a late member's exact accuracy. No adjustment exists if nearly all values round alike. |
| The same for 10 or fewer members | A value rounded to 0.001 leaves about 30 fractions with denominators up to 300, and the index has about 50 bits, which single out one of 30^10 combinations. At first those stayed exact, so a pilot's members could read each other's row counts. |
| **Rounding only, with the index of the rounded values** | Chosen. The member recomputes its own index exactly, and it differs slightly from the administrator's. |

Recall and precision were first omitted only for two members. With three, the mean and the lowest value give
both other members' values, and up to ten, the worst decile is one member's. A recall of 0.538 is 7 of 13, and
the exact accuracy confirms it. Both are now omitted up to ten members, also as named scores.

The anonymous form is derived per request from one cached whole report. With 5,000 members that request
takes 13 to 17 ms, and its body has 60 kB in place of 1,991 kB.

## Headline

The commit already stored each absent member's last accuracy. It now stores all its scores, as a JSON
array per member, so that old two-element entries decode unchanged.

- A member without a confusion matrix enters the balanced headline with its accuracy. Otherwise the worst
  member could leave the figure by not sending a matrix.
- A member whose evaluation failed counts with its last known scores. Counting it as 0 would let one
  broken data pipeline fix a small alliance's headline at 0. Failures are shown as a count instead.
- Scores of a discarded version would hold the worst 10% down for as long as a member stays away, and dropping
  them would flatter. A restore therefore takes them from the restored round's report.
- If nobody has scores of a version, there is no headline: last known scores alone would make a broken
  version look as good as the one before.

The cost: a summary of 5,000 members takes about 63 ms of CPU in place of 14 ms, on an overloaded
machine. Filtering the evaluated members once instead of once per score gained nothing measurable
(65 ms before). Summaries therefore run in a thread, and archived ones are stored in the index.

Rebuilding the whole index for the new summaries made every server refuse uploads after an upgrade, for
12 s per 32 rounds of 5,000 members. The index now keeps the first release's receipts and rounds, and adds
the summaries in the background, newest first. After a wipe, uploads wait only for the receipts: 9 to 13 ms of
CPU per round of 600 members and 86 to 114 ms for 5,000, against 8 to 20 ms and 132 to 144 ms for the summaries.

## Broken versions

| Option | Outcome |
|---|---|
| Close the round when any evaluation failed | One member could bypass `min_updates`, and publish empty rounds. |
| Close it when most evaluations failed | A second copy of the guard's rule, which could disagree with it. |
| **Plan the round without updates, and close it if the plan is a restore** | Chosen. The check and the close use the same snapshot of the evaluations. |

Without a failed evaluation, the check waits until the round is 10 s overdue. Members can then usually
train, and the guard should judge all their evaluations rather than the first few.

For a rollback, leaving the broken round uncommitted would leave its updates pending for ever, against
P1. It is committed without evaluations instead, and its scores are null.

## The best version

A stored pointer would have to be revised by late evaluations, rollbacks and restores from backup. The
best version is instead derived from the retained versions' summaries, and retention skips it. By
induction the best so far is always retained, and deployments of the first release need no migration.

## Later changes

Release 0.5 replaced the headline's metric by a [primary metric](primary-metric.md), and the rules for small groups by
[statistics of the published scores](anonymous-reports.md).
