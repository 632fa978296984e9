# One server's damaged copy of the initial model became version 0

- **Found by:** a model tester of the core.
- **Symptom:** With one flipped bit, or a truncated copy, on the first coordinator, all three servers were healthy and served the wrong weights.
- **Cause:** The coordinator hashed whatever its file held.
- **Fix:** `init` writes the model's digest to `bootstrap.json`. The first start, `server --check` and the coordinator compare it.
- **Cost:** A new field, and one more read of the model at the first start. A directory that 0.3.0 wrote and never started is not checked.
- **Test:** `tests/server/test_deployment_identity.py::test_damaged_initial_model_is_refused_at_the_first_start`
