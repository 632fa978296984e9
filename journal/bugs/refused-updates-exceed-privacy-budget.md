# The documented Opacus loop sent more epochs than its budget covered

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With stale updates, `round_count=2` sent 8, at an epsilon of 5.62 instead of 3.
- **Cause:** A refused update did not count, although the servers had received it.
- **First fix:** Refused updates counted only with an optimizer of Opacus. That missed other noise, and every restart began at 0.
- **Fix:** Every update that is sent counts. With Opacus or `add_noise`, it is counted in `privacy.json` before it is saved, and `round_count`
  limits that total. A crash between the two writes wastes one update, and never exceeds the budget. Opacus may first appear during a training,
  as in a Flower client, so the loop checks again afterwards.
- **Rejected:** A separate budget option would have left the documented 0.4.0 program unsafe. A persistent count for every loop would make the
  second run of an ordinary program do nothing.
- **Cost:** Such a loop may end with fewer updates in versions.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_a_refused_update_counts`, and `tests/torch/test_torch_noise.py`, which runs the documented programs.
