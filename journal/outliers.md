# Telling a negating member from an honest dissenter

One member of 40 that negated its update and reported its true loss was never named. It cost the
others 7-17 points of mean accuracy in logistic regressions, and 4-6 in `demo-epochs` with 16 times
the rows. With four noisy minibatches a round it cost nothing, which is why no scenario had shown it.
The same policy named an honest member with opposite labels and 16 times the local steps, for its
norm. All figures here are from seeds 0-3.

## The statistic

We logged, for every member and round, its loss, its cosine with the others, and the cosines of a
step with its update before (a) and after (b) that step. Candidates were scored offline as sums that
are floored at 0. The table has the highest value of any honest member, and the range over the runs
of the negating members' highest value, without `bookings`.

| Evidence per round | Honest | Negating |
|---|---|---|
| Relative fall of the loss times -(a + b) | 1.14 | 0.00-2.79 |
| Relative fall of the loss while opposed | 1.73 | 0.05-1.67 |
| ±1: opposed and b > a | 4 | 1-59 |
| ±1: that, or the loss moves against a + b | 46 | 18-79 |
| ±1: the same, by at least 1% | 11; 20 with noisy losses | 8-35 |
| ±1: opposed, and b > a or the loss falls against a + b | 5; 7 with noisy losses | 8-35 |

- Our first guess was to correlate predicted and reported changes of loss. It fails where the harm is
  greatest: a binding constraint makes a = 0, so the update predicts nothing. What remains is that a
  negated gradient makes the loss look concave (b > a), which needs no true loss.
- A loss that rises along a step that the member favours is also what overfitting looks like, so it is
  not evidence. A fall counts only as a new minimum, which noise reaches less and less often.
- A blocked round has no step. Counting it in the member's favour hid a nearly exact negation.
- At first, any loss above that minimum lowered an outlier's score. Noise then cleared it, and with a
  tripled loss it cost the worst 10% up to 10.7 points. It now stays named until it agrees with the
  others or is worse off than when it was named: at most 3.0 in the same runs.

## Each constant

| Constant | Changed to | Effect |
|---|---|---|
| `_OUTLIER_SCORE` | Never reached | Mean accuracy 85.3 -> 71.9 in the logistic regression, 90.5 -> 84.8 in `demo-epochs-16x` |
| | 4 | An honest member is named in 1 of 12 runs |
| `_OPPOSED_COSINE` | -0.6 | The negating member of `demo-long` is named in 0 of 2 runs, not 2 |
| `_MIN_CHANGE` | 0 | An honest member is named in 3 of 12 runs, all deterministic |
| `_INFLATED_NORM_RATIO` | 4 | The honest dissenter with 16 times the steps is named in 2 of 2 runs |
| `_BLOCKED_PROGRESS` | 1e-9 | Against the negated mean of the others, worst 10% 79.3 -> 73.3 |
| `_DUPLICATE_COSINE` | 0.9999999 | 6 of the 8 tests on honest quadratic members fail |
| `_MIN_EIGENVALUE` | No independence test | No change in 8 runs. It is also the tolerance of "exactly opposite" |

## Not solved

- On seeds 100-104, one honest member of `wabash` was named. We have not traced which rule did it.
- With more members than parameters, a negation at a cosine of -0.997 can block nearly every step from
  the start. No step means no evidence, and the inputs equal those of an honest member with opposite
  labels. Both leave the others at 50-53%, against 94%.
- A negating member that is orthogonal to the others, as in `bookings`, is not named.
- A noisy negation with a high priority moves the model its way, so its loss rises and b < a. Counting
  that as evidence gave it 7 and 25, and honest members 8.
