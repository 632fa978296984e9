# Every worker of a named model compiled the kernels in its first round

- **Found by:** a run with several models on starved cores.
- **Symptom:** The first round of a large named model took 40 s.
- **Cause:** The fork server loads the kernels only if the default model needs them. Otherwise all workers of the named model compiled them at once, when its first task arrived.
- **Fix:** When a server loads the model, it starts and stops one worker, which fills the disk cache.
- **Cost:** One short-lived process for each large named model, at each start of a server.
- **Test:** `tests/compute/test_on_demand_pool.py::test_one_worker_loads_the_kernels_before_any_task`
