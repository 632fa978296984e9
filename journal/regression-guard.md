# The regression guard, and bounds that span rounds

## Problem

The guard compared each version with the one before it, and needed more than 5% of the known members.
It never fired when losses crept up, with two members, or when 30 of 600 evaluated. When it did fire
late, the previous version was already broken.

## Design

Each member has a reference: its loss on the last good version. When a version becomes good, absent
members' references are scaled by the median change. Without that, and with 30 of 600 reporting,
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
  slow decline now also needs a higher mean, and a minority's shift resets the good version. Undetected
  shifts still cause one or two restores per run.
- **A restore emptied the history,** and the outlier policy took a member without history for a new
  one. It then named the honest minority of a quadratic problem. It now reads the remembered norms.
- **A tolerance of 26%** instead of 15% changed nothing in `drift`, `fraud` and `digits`, and cost 1.2
  to 1.5 points where 3 or 10 members overfit.

## Bounds on steps and buffers

A moving average of each round's median norm would grow exponentially while one member stays alone.
The state instead keeps each member's latest norm, so a lone member has one vote in the median.
Buffer layers keep one reference norm each, which only well-attended rounds change.

A model's first update has no reference. The weights' norm cannot serve: it is zero for a model that
starts at zero. A first norm above 1e6 is therefore ignored unless most live members confirm it. A
lone first update below that is applied as it is, and can still damage the model.

Not solved: if half of the known members leave for good after sending tiny updates, they keep the limit
low until they are revoked.
