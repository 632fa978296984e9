# Training degraded without end after convergence (fixed)

- **Symptom:** In a regression task that overfits, the worst 10% of the latest version fell from an R² of 0.27 to -1.12 in 490 rounds, and kept falling.
  The release stayed at version 8.
- **Cause:** Training returned to the release once per release. Even that return was dropped if the losses had risen for ten rounds
  since one of the guard's restores, and the request also turned off the guard's further restores.
- **Fix:** Training returns whenever the candidates of 100 rounds have confirmed a decline, and a rise of 50 rounds no longer drops a return.
  A confirmed decline is paired and clipped, so neither a shift nor 5% of the members can cause one.
- **Result:** On three seeds of that task, the latest version ends at 0.02 instead of -0.72, with a paired gain of 0.73 ± 0.38.
- **Wrong guess:** That only the limit of one return mattered. Returns after 8, 24 and 56 declined candidates changed nothing, because they were dropped too.
- **Not chosen:** A return after three declined candidates. It kept training from passing an early minimum of a loss that it does not minimize.
- **Limit:** Training cannot cross a stretch of over 100 rounds in which both the deciding metric and the loss are worse than the release's.
- **Test:** `test_lasting_decline_of_most_members_returns_to_the_release_repeatedly`.
