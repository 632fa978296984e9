# Opacus on a copy or in a thread had no budget, and a budget for cron was refused

- **Found by:** A tester of the members' clients.
- **Symptom:** Three runs with `round_count=2` sent six updates, and a Flower member also a reference. `once=True` with `round_count` raised
  `ValueError` for a Flower client that used Opacus.
- **Cause:** Each adapter had its own detection. One ignored optimizers of other parameters, and the other ignored other threads. The options were
  validated before any training.
- **Fix:** `OpacusDetector` serves both. It counts every private step during the training, unless its parameters or its thread are those of another
  loop in the process. `once` with `round_count` is validated after the training. A reference is sent only after a training, and never while `privacy.json` exists.
- **Cost:** A plain loop with both options now trains once before it raises.
- **Tests:** `test_an_opacus_optimizer_that_the_body_creates_shares_the_budget`, `test_a_private_step_belongs_to_one_of_several_loops`,
  `test_a_budget_for_cron_is_refused_without_privacy`, `test_rows_with_a_privacy_budget_get_no_reference_from_a_later_run`.
