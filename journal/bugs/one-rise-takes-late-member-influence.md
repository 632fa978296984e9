# One rise of its loss can take a late member's influence for many rounds (open)

- **Found by:** a developer, while tracing a [regression](policy-fixes-lower-three-tasks.md). Release 0.3.0 has the same rule.
- **How it showed:** In `digits-40-join-300`, the late member scores 64 and 77 after 40 rounds on 2 of 40 seeds. With the attempt below, it scores 95
  and 90.
- **Cause:** A member whose loss rises along its own update has at most 1.5 times the next member's influence until `harmed_round_count`
  is 0 again. That takes steps that it favours, and beside converged members that oppose it, it has too little influence to get one.
- **Fix:** None. A restore undoes the count of the versions that it discards.
- **Failed attempts:** Lowering a count of up to 2 in each round whose step does not favour the member gives the late member +1.7 ± 0.9 points. But a
  member with inverted labels regains its influence in the same way: in `digits-40-join-300+late-invert`, the release's worst 10% change by
  -2.3 ± 0.9 and its mean by -0.8 ± 0.2 (24 seeds from 7100; a placebo gives -0.1 ± 0.8 and +0.1 ± 0.1). Doing so for counts below 10 gives
  -2.8 ± 1.4 and -1.0 ± 0.2 (12 seeds).
- **Test:** `test_late_member_regains_its_influence_after_one_rise_of_its_loss` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
