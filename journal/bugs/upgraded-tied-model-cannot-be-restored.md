# A verified backup of an upgraded deployment could not be restored

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `backup restore` and `move prepare` refused the model, because equal tensors "could be tied or be separate copies".
  A deployment of 0.4 was affected too, if blocks that began as copies were trained only in part.
- **Cause:** Both validated the model like `init`, whose checks have become stricter, and then discarded the derived schema.
- **Fix:** They use the stored file and schema as they are.
- **Cost:** None.
- **Test:** `tests/upgrade/test_released_data.py::test_model_that_init_now_refuses_is_restored_and_moved`
