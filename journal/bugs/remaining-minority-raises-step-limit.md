# Three members that remained could lengthen the steps tenfold in each round

- **Found by:** a review of the checker's step bound, which had to allow it.
- **Cause:** So that members that had left would not keep the others clipped, any live quorum raised their norms to its own median,
  up to ten times the median of all. That raised the median, and with it the next round's limit.
- **Fix:** Those norms rise only to a value that half of all known members reach. The checker's bound has the same rule.
- **Cost:** If most members leave without a revocation, and the others' updates then grow beyond both the peak and ten times the median,
  those stay clipped. Revoking the members that left ends that. Without references, the worst 10% of `drift-shift` lose 0.7 ± 0.3 points on 8 seeds.
- **Rejected:** A limit at the peak norm. The peak follows the typical norm, so it would have grown in the same way.
- **Test:** `test_minority_that_remains_cannot_raise_the_step_limit`, and `majority_left` in `tests/verification/test_step_lengths.py`.
