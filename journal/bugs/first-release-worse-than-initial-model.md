# The first release could be worse than the initial model (fixed)

- **Symptom:** A version that had overshot became release 1.
- **Cause:** The first candidate is the latest version, which nobody has evaluated when it opens, and it won without a comparison.
- **Fix:** It loses if the members' clipped losses exceed their first ones by a tenth, beyond noise, unless its AUC or balanced accuracy is
  higher than on the guard's good version. The good version then becomes the candidate at once.
- **Limit:** The good version is exempt, because the guard has compared it. Otherwise a shift of the data could prevent every release.
- **Test:** `test_first_candidate_that_is_worse_than_the_initial_model_is_not_released`, and `..._loses` on a server.
