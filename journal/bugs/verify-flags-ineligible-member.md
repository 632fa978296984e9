# `verify --model` reported the 403 of an ineligible member as a violation

- **Found by:** a model tester of the operator's commands.
- **Symptom:** Over 70 violations without a fault.
- **Cause:** It used every kit.
- **Fix:** It uses the kits whose `GET /v1/models` lists the model.
- **Test:** `test_verify_uses_only_the_eligible_members`.
