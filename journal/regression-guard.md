# The regression guard, and bounds that span rounds

## Problem

The guard compared each version with the one before it, and needed more than 5% of the known members.
It never fired when losses crept up, with two members, or when 30 of 600 evaluated. When it did fire
late, the previous version was already broken.

## Design

Each member has a reference: its loss on the last good version. When a version becomes good, absent
members' references are scaled by the others' change. Without that, and with 30 of 600 reporting,
references would be 20 rounds old, and a declining model would still beat them.

| Choice | Reason |
|---|---|
| A version is good if the winsorized mean loss did not rise | Medians of changes do not add up. If another third of the members gets worse each round, the median change is always 0. |
| A cumulative sum over versions | One rule covers a sharp and a slow increase. |
| A quorum of three reports | 30 of 600 is exactly the outlier limit, so no quorum tied to that limit works. Two false reports of three can force a restore, which returns to a good version. |
| The reference yields with age | Otherwise a low loss by chance, or easier data, would pin a version for ever. |

## What failed

- **A slow rule on the median alone** restored nine times in three runs of `drift`, up to 90 versions
  back, and cost 1.5 points. After a shift the majority's losses rise while the minority recovers. A
  slow decline now also needs a higher mean. Resetting the good version after a detected shift still
  left 18 restores in 12 runs of the three drift scenarios. Resetting each member's reference when its own
  loss doubles left 7. With the next change, none remained.
- **Scaling absent members' references by the median change** added a lucky minimum to them at every
  good version. Pure noise caused a restore in 15 of 40 runs, and the test's one seed had hidden that.
  Counting only the fall that three quarters of the reports reach gives 0 of 40.
- **A restore emptied the history,** and the outlier policy took a member without history for a new
  one. It then named the honest minority of a quadratic problem. It now reads the remembered norms.
- **A tolerance of 26%** instead of 15% changed nothing in `drift`, `fraud` and `digits`, and cost 1.2
  to 1.5 points where 3 or 10 members overfit.

## The reported loss is not always the trained one

One `strikes` run fell from a mean AUC of 77 to 49. Members train with class weights and report an
unweighted loss, which rose from 0.68 to 0.86 while AUC rose. Version 0 had the lowest loss, and round 14
restored it.

| Attempt | Result |
|---|---|
| Trust a slow rise only after a fall of 15% or ten good versions | That run ends at 80.4. But on a three-member copy of `wages` the loss dips for three rounds, and the guard restored that dip 35 times in ten runs: mean 68.0 against uniform averaging's 72.7. |
| Before ten good versions, the loss must also be above its first value | 4 restores, and 72.5. Seed 1 of `strikes` still returned to one dip repeatedly: 80.7 against 82.9. |
| That early rule acts only before the first restore | Seed 1 ends at 83.1. |
| Accept an early version whose losses are below their average | Wrong: after a steep fall, the first versions of a decline pass too. They must also be below the latest. |

The price: without confusion matrices, an early decline is restored only once it passes the first loss.

Balanced accuracy tells the two cases apart, so the guard uses it where members send confusion matrices.
Plain accuracy cannot: it rises when a model stops predicting the rare class. The benchmark's members
send no matrices, so only unit tests show this rule's gain. Without them, an unweighted loss that
doubles from its first value can still be restored again and again.

## What is left beside releases

The exceptions above had a higher price than stated. A loss that fell from 2.3 to 0.2 in six rounds was
restored only at 12 to 17 times its best, and the tests that showed this had been loosened. After a change
of fraud patterns, the same weights were restored again and again. A member that joined with new classes
was restored from 89% to 37%, because the four others' small losses had doubled.

[Paired evaluations](release-decision.md) now decide slow declines, so the guard ignores those while
releases are being decided. Without them it still needs a rule:

| Change | Reason |
|---|---|
| An early decline counts again, but the nth repeat of a restore needs 2^n times the good loss | By losses alone, a decline from an early minimum and a transient of class weights are the same sequence. Only repetition tells them apart. A dip to a third of the final loss now costs two restores instead of none. |
| The winsorized mean gain of the AUC, or else of the balanced accuracy, excuses a rise | The earlier rule counted members, and most small members have no positive rows. On the test's task, the AUC after a shift went from 0.80 with three restores to 0.85 with one. |
| No restore if the unwinsorized losses, each capped, have not risen in sum | Winsorizing removes a lone newcomer. A cap of 25 times the median was too low once the others' losses were near 0, so it is at least twice the first loss. |
| The step shrinks one round after a restore, and only if the restored weights have their former losses | Otherwise the data has changed, and short steps delay the recovery. |
| A rejected round drops its members' updates, and keeps their losses | They had been removed as if revoked, so nothing could be compared. |

Wrong guesses:

- A sudden doubling could also be left to releases, but a broken model would then train for two more
  intervals. See the next section.
- Eight variants in which every member had all five fraud patterns did not reproduce the repeated restore.
  It appeared once members had their own mixtures, so that only some of them gained.

Not solved: a member that reports an ever falling loss can excuse a slow decline in the unpaired guard. It
looks like the newcomer.

## A doubling: broken weights, or new data

Restoring at once cost a round after every shift of most members' data: 4.5 points five rounds later in `drift-shift`.

| Option | Result |
|---|---|
| A higher threshold with paired evaluations | Wrong: the median loss rises 9 to 430 times in five shift tasks, and a broken version's 25 times. |
| Make the latest version a candidate at once, and restore only if it is clearly worse | No restore in `drift-shift` and `demo-shift`, instead of one a run. But in `digits-40-join-300` the first step with the new member overshoots, and without the restore's shorter step that member ended at 63 instead of 93 (four seeds). |
| **The same, but restore at once after a step over twice as long as the one before** | The shifts are unchanged, and that member ends at 92 against 93 (eight seeds). |

Keeping the good version through rises of 0.001 also cost that member 7 points, because restores went further back.
With paired evaluations the good version now ages ten times as fast, and yields to a gain of the worst-off.

With paired evaluations, the guard is thus left with failed evaluations and overshoots. Its code did not shrink:
clients that evaluate no candidates still need every unpaired rule above. It is now two modules, one for the members'
references and one for the decision.

## Bounds on steps and buffers

A moving average of each round's median norm would grow exponentially while one member stays alone.
The state instead keeps each member's latest norm, so a lone member has one vote in the median.
Buffer layers keep one reference norm each, which only well-attended rounds change.

A model's first update has no reference. The weights' norm cannot serve: it is zero for a model that
starts at zero. A first norm above 1e6 is therefore ignored unless most live members confirm it. A
lone first update below that is applied as it is, because a single member must be able to train. Once a
second member's norm is known, a step over 30 times that norm is reverted. Not solved: a member that stays
alone and reports falling losses makes its own versions the good ones.

Members that left after tiny updates used to keep the limit low for ever. Now, when a quorum is live and
most of it is clipped, the norms of members absent for over ten rounds are raised toward the live median.
