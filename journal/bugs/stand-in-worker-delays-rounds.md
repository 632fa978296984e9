# The stand-in worker doubled a round's time to publication, and no capacity check counted it

- **Found by:** a tester of stand-ins at full size.
- **How it showed:** On two cores, the time from the Gram stage to the publication rose from 8 to 17-18 s while the worker ran. A server peaked at 3.0 GB against a sizing of 2.5.
- **Cause:** The worker had normal priority, and compute workers have nice 5. The estimate of a model's memory predated the worker.
- **Fix:** Tasks run at nice 10, and [pause](../stand-in-speed.md#priority) from a round's close until its publication. `models add` counts the worker of each model that has a program.
- **A bug in the fix:** The task that watches the rounds was a `partial`, whose name `repeat_forever` could not log. The worker then exited whenever the metadata was unavailable.
  `test_running_worker_loads_a_renewed_certificate` showed it.
- **Tests:** `tests/stand_ins/test_round_pause.py`, and the last two of `tests/stand_ins/test_worker_execution.py`.
