# Telling a negating member from an honest dissenter

A member that negates its update has a binding constraint in every round. Unnamed, one of 40 costs
the others 7 points of mean accuracy in a logistic regression and 5 in `demo-epochs-16x`. An honest
member with opposite labels sends nearly the same updates, and must keep its constraint.

We recorded each member's loss in each round, its cosine with the others (s), its cosine with their
priority-weighted mean (w), and the cosines of a step with its updates before (a) and after (b) that
step. Rules were scored offline on those recordings, then run in the real aggregator. Members ran a C
copy of their training, so levels differ a little from the benchmark's. All figures are from the
tuning seeds, below 100, except the trace of seed 104. Those for constant losses and
`INFLATED_LOSS_RATIO` predate the last changes to the evidence of falls.

## Rules that named honest members

| Rule | Honest member that it named | Now |
|---|---|---|
| Opposed, with a new or risen loss of 5 times the plausible one | In `wabash` with seed 104, a rural member that first attended in round 68 with a true loss of 4.3. Also nine members in our first recordings. | Deleted. No loss is implausible. |
| Opposed, with 100 times the current typical norm | One that joins a converged model | The reference is the largest typical norm so far. |
| Blocks two rounds in a row | Any of n + 1 noisy members of a model with n = 3 or 4 parameters | The stored updates must span more dimensions. |
| A count of rounds with b > a or a new lowest loss, up to 10 | Counts reached 22 with wrong labels under AdamW, and 13 from momentum's noise in 600 rounds. A dissenter with 1-4 validation rows was named in 11 rounds. | The evidence below |

We had guessed that the count caused the error in `wabash`. That member's count was 0. But a count
of ±1 is a random walk, which reaches any threshold in a long enough run.

## The evidence

Convexity bounds a step's change of loss from both sides: it cannot fall if a <= 0, nor rise if
b > 0. Only the part of a change outside the member's earlier range counts against it, and changes
that its updates predict count for it. New extremes of noise become rarer as a run goes on.

The table has the highest sum of any honest member, in log loss, and the negating members' median
sums. The honest recordings grew from 40 task variants to about 1,000 as we went.

| Evidence | Honest | Negating | Kept |
|---|---|---|---|
| Correlation of predicted and reported changes | 0.93 | 0.14-0.88 | No. Few validation rows give any correlation. |
| Fall while a + b < 0 | 0.27 | 0-0.81 | No. Exact negations have b > 0. |
| Fall while a = 0, times s² | 0.07 | 0.15-0.63 | Yes, also for a + b < 0 and with a weight of at least 0.3. Those two raised the members named in `wabash-short-16x` from 47 to 58 of 60. |
| The same while a < 0.02 | 0.32 | The same | No. AdamW's updates lag. |
| Rise while b > 0, times -w | 0.26; 0.51 with small alliances | 0.62-0.94 in `bookings` | No. It named members that overfit or whose labels shifted. |
| That, only for s > -0.3 and once the others' losses have fallen | 0.09 | 0.44-0.75 | Yes |
| Rounds with b > a and s < -0.3 | 22 rounds | 10-73 | No |
| b - a, for s < -0.8, times the step's relative length | 0.14 | 0.14-1.0 | Yes. It needs no true loss. |

- A rise counts only above the median first loss. Without that, a late joiner with a low first loss
  was named in one run.
- We guessed that taking a suspect's priority would be enough. In `bookings` that left 31 of the 34
  points lost. Most of the harm came from the priority policy: the victims' losses rose above their
  first values, so they lost their priority. Keeping it until the mean loss has halved took the cost
  from 36 to 6 points, and the members named from 8 to 14 of 15.
- Clearing an outlier whenever s > 0 released the member in `bookings` after about 20 rounds. It now
  stays named until its loss follows its updates in most rounds.

## Honest members

None was named in these runs. A score of 1 names a member.

| Runs | Highest score |
|---|---|
| 5,000 members, 200 with wrong labels, 70% absent, 40 rounds | 0.12 |
| `five-weeks` (120 members, 5,000 rounds), with 10% noise on every loss | 0.17 |
| `wabash-short-16x`, 5 runs | 0.31 |
| `bookings`, 30 runs | 0.12 |
| `wages`, which trains with class weights and reports unweighted losses, 15 runs | 0.49 |
| 600 random logistic regressions of 80 rounds, half with 15% noise on the losses | 0.69 |
| 12 of them for 5,000 rounds | 0.19 |

The regressions have 4-20 members, 2-100 parameters, 20-300 training rows, 4-200 validation rows,
wrong or shifting labels, momentum and trained starts. About 2,000 more ran during tuning, and reached
0.75. High scores come from small alliances with few training rows, not from size or length. We did
not run 5,000 members for 5,000 rounds.

## Dishonest members

| Task and attack | Runs | Worst 10% | Mean | Named |
|---|---|---|---|---|
| `wabash-short-16x`, negate | 5 | -0.3 ± 0.9 | -0.2 ± 0.1 | 60 of 60 |
| `demo`, negate | 8 | -0.7 ± 0.4 | 0.0 ± 0.1 | 8 |
| `demo-epochs-16x`, negate | 8 | -0.6 ± 0.7 | -0.5 ± 0.5 | 7 |
| `votes`, negate | 8 | -0.6 ± 0.7 | -0.3 ± 0.2 | 2 |
| `flights`, negate | 8 | -4.7 ± 1.3 | -2.6 ± 1.5 | 8 |
| `bookings`, negate | 30 | -8.2 ± 2.3 | -2.4 ± 0.6 | 26 |
| `bookings`, that member relaxed from round 1 | 30 | -2.7 ± 1.1 | -0.6 ± 0.3 | |
| `bookings`, scale | 30 | -0.3 ± 0.9 | +0.1 ± 0.2 | 0 |

Under policy version 2, five seeds of `bookings` gave -19.8 for negating and -10.4 for scaling.
Thirty gave -16.6 ± 4.1 and -1.0 ± 2.2, so the cost of scaling was noise.

## Each constant

| Constant | Changed to | Effect |
|---|---|---|
| `_MAX_CHANGE` | Never reached | Mean 91.8 -> 87.0 in `demo-epochs-16x` with a negating member |
| | 0.1 | Honest members are named in 1 of 150 regressions |
| `_MAX_EVIDENCE` | 1 | Honest members are named in 3 of 150 regressions |
| `_FULL_SAMPLE_COUNT` | 1 | 29 honest members are named in 100 runs with one validation row each |
| `OPPOSED_COSINE` | -0.9 | The negating member of `demo` is named in 4 of 8 runs, not 8 |
| `_NEGATED_COSINE` | No concavity | Mean 88.1 -> 81.3 in a regression whose negating member reports a constant loss |
| | -0.7 | An honest member reaches 1.01, offline |
| `_BLOCKED_PROGRESS` | 1e-9 | Worst 10% 80.6 -> 79.3 in `demo`, against the others' negated mean |
| `INFLATED_LOSS_RATIO` | Infinite | Against 100 times the update and loss, worst 10% 80.4 -> 78.3 in `demo` and 79.3 -> 76.8 in a regression. No change in `bookings` and `flights`. |

`INFLATED_NORM_RATIO` is the square of the default `max_norm_ratio`. It names a member that sends
-1,000 times its update ten rounds sooner, which gains 0.8 in `demo`. `_DUPLICATE_COSINE` and `_DECAY`
are derived too. A separate limit of 0.4 on a step's rise gained 1.4 in `bookings`, which is within
noise, and was dropped.

## Not solved

- A negating member whose loss moves little is often not named, as in `votes`, `wages` and on a model
  that is already trained. The count named it in `votes`, but gave an honest member there a higher count.
- A member with unusual data is named after about 20 rounds, by which time the step limit has shrunk.
  With fewer than 50 validation rows, real or claimed, it takes longer or never happens.
- With a constant false loss, the member of `demo-epochs-16x` is named in 3 of 8 runs and costs the
  mean 3.5 points.
- With more members than parameters, a negation at a cosine of -0.997 can block nearly every step from
  the start. No step means no evidence, and the inputs equal those of an honest member with opposite
  labels. Both leave the others at 50-53%, against 94%.
