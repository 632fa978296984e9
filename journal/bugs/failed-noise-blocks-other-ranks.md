# An exception of `add_noise` left the other ranks waiting

- **Found by:** a tester of the members' clients, as an untried lead.
- **Symptom:** With `distributed=True`, rank 0 raised. If its process survived, the other ranks waited for a command, with a timeout of a year.
- **Cause:** Only a `LayerfairError` was sent to them.
- **Fix:** Every exception is, unless it comes from `evaluate`, in which the other ranks may have failed too or may still wait for a collective.
- **Remaining:** `test_error_of_evaluate_on_rank_0_reaches_the_other_ranks` is expected to fail.
- **Test:** `test_two_ranks_refuse_sharded_modules_and_send_the_gradient_of_all_rows`.
