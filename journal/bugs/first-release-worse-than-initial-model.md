# The first release could be worse than the initial model

- **Found by:** model testers of releases and of fairness.
- **Symptom:** A version that had overshot became release 1. After a first fix, that still happened with 5 of 20 or 10 of 100 members in each round:
  in 60 of 128 runs of eight scripted loss curves, with up to 4.5 times the initial loss.
- **Cause:** The first candidate won without a comparison. The first fix compared it with each member's first loss, which is mostly of a later version
  that is already worse. It also exempted the guard's good version, which can be harmed itself, and excused a higher loss by any gain over that version's AUC.
- **Fix:** `aggregation/initial_version.py` compares only with the evaluations of the initial version: paired if three members have returned, and otherwise by
  medians. A higher loss needs a gain of 5 points over the initial AUC. After the good version has lost too, the initial version becomes the candidate.
  It stays retained until the first release, while the losses are above its own. None of the 128 runs now exceeds the initial loss.
  A model reviewer showed that one first member with a high loss excused any candidate, so the earliest three members' first losses are compared too.
- **Failed attempt:** Using only the earliest evaluators, with the good version still exempt, left 60 of 128.
- **Cost:** A false alarm releases the initial model for one interval, as in 1 of 72 harmless runs. Checkpoints have the new field `first_score`.
  If the initial version has expired, the good version is exempt as before.
- **Test:** `test_first_release_is_no_worse_than_an_initial_model_that_few_members_evaluated`, `test_first_candidate_that_is_worse_than_the_initial_model_is_not_released`,
  and `..._loses` on a server.
