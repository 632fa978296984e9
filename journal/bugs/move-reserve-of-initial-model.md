# A move kept only the initial model's reserve free

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `model replace` with a larger model, `move finish` activated a server that refused every upload for lack of disk space.
- **Cause:** Until it opens, a new server has the schema of version 0.
- **Fix:** The command computes the reserve from the snapshot's latest schema, and sends it with each object.
- **Cost:** One optional parameter of an internal route.
- **Test:** `tests/storage/test_disk_space.py::test_move_keeps_the_reserve_of_a_replaced_model_free`
