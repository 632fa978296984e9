# A low descriptor limit stopped large rounds

**Found by** a model tester of the aggregation, under `ulimit -n 1024` with 600 updates.

**Symptom.** Every attempt reported that an intact update had no readable fragment.

**Cause.** A loader kept a descriptor for each row and source, and took EMFILE for an absent shard.

**Fix.** A loader keeps at most half of the limit open, and opens further files for each read. EMFILE and ENFILE fail the
task under their own names.

**Cost.** Beyond that half, each tile of a row needs one `open` and one `close`.

**Test.** `tests/compute/test_slow_and_lost_stages.py::test_round_has_more_updates_than_a_worker_has_descriptors`
