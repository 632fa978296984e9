# An exception of `add_noise` left the other ranks waiting

- **Found by:** a tester of the members' clients, as an untried lead.
- **Symptom:** With `distributed=True`, rank 0 raised. If its process survived, the other ranks waited for a command, with a timeout of a year.
- **Cause:** Only a `LayerfairError` was sent to them.
- **Fix:** Every exception is, unless it comes from `evaluate`, in which the other ranks may have failed too or may still wait for a collective.
- **Second fix:** A rank whose loop ends without a final command, as after an error in `evaluate` or a `break`, closes the loop's process group. That cannot block,
  and the other ranks' pending broadcasts fail at once. It also ends rank 0's wait for a rank that failed. A collective of the program's own group ends only by its timeout.
- **Test:** `test_two_ranks_refuse_sharded_modules_and_send_the_gradient_of_all_rows`.
