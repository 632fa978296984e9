# With thousands of evaluations, a move stayed sealed for minutes

- **Found by:** a model tester of the operator's commands.
- **Symptom:** With 3,000 evaluations of one version, the deployment was sealed for 57 s on idle cores. With 80 ms
  between the new servers and busy cores, `move finish` timed out.
- **Cause:** Revisions order a version's evaluations, so the load had one transaction for each of them.
- **Fix:** The load stores each one's `arrival_index`, and writes them in ordinary batches.
- **Test:** `test_evaluations_are_loaded_in_few_transactions_and_keep_their_order`.
