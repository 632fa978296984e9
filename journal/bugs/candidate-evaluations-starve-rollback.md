# Evaluations of a candidate starved a rollback

- **Found by:** a model tester of limits.
- **Symptom:** With 5,000 members and eight evaluations a second, `model rollback` took 35 s, or lasted until the evaluations stopped.
- **Cause:** Withdrawing the candidate compares keys that every evaluation rewrites, and an attempt takes about a second. Releases, replacements and decisions did the same.
- **Fix:** After a lost attempt, a small transaction makes the candidate refuse further evaluations. The comparisons stay, so its report has every acknowledged one.
- **Cost:** If the action then fails, the candidate is decided with the evaluations that it has. Its record has the new field `is_closing` meanwhile.
- **Test:** `test_evaluations_before_every_commit_do_not_starve_a_rollback`.
