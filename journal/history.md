# History, long absences and drift

This entry describes policy version 1. policy-redesign.md says what replaced it.

Figures and scratch scenarios are as in step-size.md.

## Problem

A group's accuracy falls by 10-20 points within 70 rounds of its leaving, and recovers within a few
rounds of its return. Real absences last hundreds of rounds. Yet after a shift of the data, stored
updates describe a task that no longer exists.

## Why groups are forgotten

One group was removed from `calm` at round 150, at a fixed step of 5 (one seed, three groups).

- The drift is systematic: the weights moved by 1.1 in 20 rounds and by 3.0 in 70.
- Most of the damage is in the input layer. Without history, applying only that layer's change took
  the group from 85.6 to 69.0, against 63.3 for all layers.
- Removing the mean offset of the logits recovered at most a third of that loss. The change has a
  higher rank than a group's 12 stored updates, and those go stale as the network moves.

So first-order constraints only slow forgetting, and the lever that works is the distance travelled.

## Options

| Option | Result |
|---|---|
| Two-sided damping along stored updates | `calm` 82.1 against 81.6; stronger damping was worse (fraud 77.4 against 79.0). |
| The same with a spring back to the member's last position | 80.3, and 76.7 with a history share of 0.49: it stops learning. |
| A positive margin on all constraints | 0.1 cost 4.6 points in `fraud` and 11.7 in `deep`. |
| A moving average of each member's updates instead of the last one | +0.3 in `calm`, +2.1 in `fraud`, -0.3 in `deep`. It needs a second stored copy per member. Not built. |
| A smaller step for the input layer | -1.1 in `calm`, +1.2 in `fraud`, -2.4 in `deep`. |
| Priority weighted by the gap since a member's last update | +0.9 in `long-absence`, -0.3 in `wabash`. Dropped. |
| History share 0.49 instead of 1/3 | +0.6 in `calm`, +1.7 in `fraud`. The default is 0.4, which keeps a third of the live progress against fully opposed history. |
| Step size x (share of priority that is not overdue)^p | `long-absence` 77.7 at p = 1 and 79.0 at p = 2, where `drift` loses about a point. Chosen with p = 1.5. |
| Half-life 400 instead of 40 | +0.9 in `long-absence`, and a tie in `wabash`. The default is 150. |

Annealing and history are substitutes. With a fixed step of 8, history gained 5.5 points in `calm`
and 8.5 in `fraud`. With annealing, the run without history is much better, and the final gain is
2.0-2.8 in the scenarios of docs/fairness.md (7.6 in `fraud`, 8.5 in `wrong-labels`). In `wabash` it
raises the lowest checkpoint after round 200 from 71.5 to 82.5.

## Drift

The median cosine between returning members' new and stored updates sees only shifts that affect
most members. Loss jumps also see a shift of the minority, and cost no read. Half-lives of 20 and
400 tied in `drift`, so the stale constraints were not the main harm. These were:

- The step size had annealed, and relearning was slow. Restarting the annealing at round 15 or 40 of
  its schedule gave 80.5 and 80.6, against 79.0 without a restart and 78.9 from round 1.
- While the model moves quickly, even new stored updates are soon wrong. Ramping the history share
  up over 60 rounds improved the worst checkpoint relative to no history from -3 to -2.

Not solved: 7 of the 40 checkpoints after the first shift are over 0.5 points below the run without
history, the worst by 3.7. Seed 0's second shift goes undetected, because too few affected members
report in that round, and costs up to 11 points there. Accumulating jumps over several rounds is the
next thing to try. Even with detection, the two runs differ by about 2 points either way from one
checkpoint to the next.
