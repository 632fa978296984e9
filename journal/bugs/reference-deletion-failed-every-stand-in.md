# One member could prevent every stand-in

- **Found by:** A review of the stand-in routes.
- **Symptom:** After any member's `DELETE /v1/reference`, the result of the running task got 409. A member that repeated `PUT` and `DELETE`
  faster than the worker finished left all absent members without a stand-in, and kept the worker computing.
- **Cause:** A deletion changed the same token as a revocation. That protected nothing, since a deletion keeps the results that are stored already.
- **Fix:** Only a revocation changes the token. A deletion writes another key, which starts the garbage collection.
- **Test:** `test_member_that_deletes_its_reference_invalidates_no_task` in `tests/stand_ins/test_reference_routes.py`
