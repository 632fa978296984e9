# A retry of `models add --from` got another outcome

- **Found by:** a model tester of the core.
- **Symptom:** After one more round of the source, the retry of a successful request got 409, and that of a refused one
  added the model.
- **Cause:** The source was read, and the capacity checked, before the lookup of the request's outcome.
- **Fix:** Every refusal of an addition goes through `apply_action`, which repeats an earlier outcome or stores this
  one.
- **Test:** `test_retry_of_an_addition_keeps_its_first_outcome`.
