# The worst-off member lost its priority once losses were below 5% of the first ones (fixed)

- **Found by:** a model tester of aggregation.
- **How it showed:** A member with five times the median loss had weight 2.86 instead of 25, after losses had fallen
  from 0.693 to 0.005.
- **Cause:** Losses are compared on a scale that is linear below 5% of the median first loss, so their ratios tend to 1
  there.
- **Fix:** For the final ratios only, the unit is at most a fifth of the round's highest live loss, which gives that member 17.5. The loss
  ceilings and the evidence against members keep the fixed unit. The unit shrinks by at most 1,000 times.
- **Failed attempts:** On `digits-40-join-300`, taking the unit from the current median loss changed the late member's
  score by -14 ± 4 points if only priorities used it, and by -28 ± 16 (latest version) if everything did. Taking it from
  the largest recent loss gave -9 ± 7, with -34 and -73 on two of 12 seeds. An earlier trial of a fifth of the highest live loss cost the
  latest version's worst 10% 0.4 ± 0.1 in `digits-5-join-300` (50 seeds), and the release's 3.0 ± 1.6 in `digits-5-join-3000` (10 seeds).
- **Cost:** None beyond noise. `digits-5-join-3000` was not run again. Changes in points, on seeds from 15500:

  | Task | Seeds | Release: worst 10% | Latest: worst 10% | Late member |
  |---|---|---|---|---|
  | `digits-5-join-300` | 18 | +0.5 ± 0.2 | +0.3 ± 0.1 | +0.8 ± 0.3 |
  | The same, on two later sets of seeds | 7; 6 | -0.9 ± 1.2; -1.6 ± 1.7 | +0.5 ± 0.3; +0.7 ± 0.3 | +1.0 ± 0.3; +1.1 ± 0.4 |
  | `digits-40-join-300` | 6; 7 | +0.2 ± 0.4; +0.3 ± 0.1 | -0.2 ± 0.7; +0.2 ± 0.1 | -5.7 ± 6.3; +2.3 ± 2.6 |
  | `digits-40-join-300+late-invert` | 6 | +1.9 ± 1.0 | +1.4 ± 1.7 | -1.1 ± 5.4 |
  | `fraud` without class weights | 6 | -0.1 ± 0.2 | 0.0 ± 0.1 | |

- **Test:** `tests/aggregation/test_small_losses.py`.
