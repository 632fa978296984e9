# A bit flip in a scratch file made a committed version unreadable

**Found by** a model tester of the aggregation, who flipped bits of `scratch/jobs/*.model` during the assembly.

**Symptom.** The version's export failed with a digest mismatch, on three `healthy` servers.

**Cause.** The model and the step were read twice, for the digest and for the erasure code, and nothing compared the two reads.

**Fix.** Each encoding task returns the checksums of the blocks that it read. The attempt fails unless they equal the hasher's.
A shard that an earlier release wrote in this way is not repaired; such a version exports while that server is stopped.

**Cost.** One more xxh3 pass over both files, and up to two more blocks of 512 KiB per batch.

**Test.** `tests/compute/test_assembly.py::test_file_that_changes_after_its_hash_is_not_published`
