# The first release could be worse than the initial model (open with low attendance)

- **Symptom:** A version that had overshot became release 1.
- **Cause:** The first candidate is the latest version, which nobody has evaluated when it opens, and it won without a comparison.
- **Fix:** It loses if the members' clipped losses exceed their first ones by a tenth, beyond noise, unless its AUC or balanced accuracy is
  higher than on the guard's good version. The good version then becomes the candidate at once.
- **Limit:** The good version is exempt, because the guard has compared it. Otherwise a shift of the data could prevent every release.
- **Still open:** A member's first loss can be from a later version, which is already worse. A model tester scripted eight harmful loss curves, for the default strategy and for averaging. With full attendance,
  none of 192 runs released a loss over 1.15 times the initial one. With 5 of 20 or 10 of 100 members in each round, 60 of 128 did, up to 4.5 times.
  **Failed attempt:** also judging the candidate by those members alone whose first loss is from the earliest version, if there are three, left 60 of 128.
  In the test's case the first candidate still won, and in others the exempt good version was itself harmed. Members would have to
  evaluate the initial model beside the first candidate, as they do a release. That was not built.
  The expected failure is `test_first_release_is_no_worse_than_an_initial_model_that_few_members_evaluated`.
- **Test:** `test_first_candidate_that_is_worse_than_the_initial_model_is_not_released`, and `..._loses` on a server.
