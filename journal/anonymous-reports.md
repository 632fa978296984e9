# Anonymous reports use only the published scores

## Problem

Anonymous reports had rounded statistics of recall, precision, balanced accuracy and named scores. Any two means that differ by one member
give that member's value, and revisions, rounds, candidates and releases supply many such pairs. Three were still open in release 0.4:
[a late large member](bugs/late-large-member-score.md), [a late member's balanced accuracy](bugs/k38-late-member-scores.md) and
[a new member](bugs/equal-scores-give-new-member-score.md).

## Options

| Option | Outcome |
|---|---|
| Rounding the statistics (0.4) | The mean of the five largest still gave a recall of 0.301 for 0.300, among 600 members. |
| Omitting small groups, adding late evaluations in groups, one report per digest (0.4) | Each rule closed one pair of means and left another. |
| Freezing a disclosed statistic (1c3e82c) | Gave wrong answers in plain use. |
| Fixed cohorts | Not built. They differ by one member as soon as one's attendance changes. |
| Noise | Not built. Thousands of reports of nearly equal scores average it out. |
| **Computing every statistic from the published scores** | Chosen. No combination of reports can then give more than those scores. |

`publish_scores` reduces each member to its rounded accuracy and headline score, and the ordinary statistics run on the result. The test is
a property: redrawing everything else of the other members changes no anonymous view.

## Consequences

- `largest_members` depends on row counts, so it is null. The gap is measured from the mean, because released commands format it as a number.
- The balanced accuracy is no substitute in anonymous reports: with the accuracy, it gives the recall.
- A decision's reason depends on losses and row counts, so members get only the outcome.
- The reader's own score is rounded too, so one set of statistics serves all readers, and the archive's index stores it. That first included a round's
  fairness score, which broke the check of P5 from one's own exact score (0.94579 against 0.94578). That one figure is computed per reader.
- A summary computes its statistics twice. With 5,000 members it takes 119 to 149 ms of CPU on a loaded machine, and has 4.8 kB, of which 1.1 kB are the
  anonymous statistics. A member's form of a cached report takes 17 to 33 ms.

## What remains

P5 publishes each accuracy, and that of a model which flags no row is 1 minus the fraud rate. No report that keeps P5 can avoid that. The list has no
names, and a member may withhold its accuracy.

These options were decided by argument. An accuracy differs from 1 minus the fraud rate by at most the share of flagged rows, so the same holds
for any model that flags few rows.

| Option | Outcome |
|---|---|
| Omitting the accuracy of a member that flags no row | One flagged row in 10,000 still gives the rate to 0.01%, and the omission discloses a confusion matrix. |
| Rounding to whole percents, or noise | Rates below 1% are then hidden in one report, but the accuracies no longer tell models apart. Many rounds average noise out. |
| Listing only the AUC for members | Removes the leak. But members then get no per-member accuracy (P5), and programs that read `other_accuracies` break. |
