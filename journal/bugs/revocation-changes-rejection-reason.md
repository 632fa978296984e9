# A revocation changed the reason of a final receipt

- **Found by:** a model tester of the core.
- **Symptom:** After `reject-round` and a revocation, the receipt said that the member was removed, and the report that
  the round was rejected.
- **Cause:** The receipt preferred the revocation and the report the rejection, whichever came first.
- **Fix:** Both keep the first reason.
- **Test:** `test_receipt_keeps_its_first_reason`.
