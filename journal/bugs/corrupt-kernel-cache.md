# One flipped bit in the kernel cache published wrong steps

**Found by** two model testers, of the aggregation and of storage.

**Symptom.** An addition became a subtraction. The step had cosine -1.4e-3 with a live update, and the report said +9.7e-5.

**Cause.** Numba loads cached machine code without a checksum.

**Fix.** A SHA-256 digest of each kernel's files is stored when it is compiled, and compared before they are loaded. On a
mismatch or a read error they are deleted. Having no cache is simpler, but the import then takes 5.7 s instead of 1.6 s at every
start (one run each).

**Cost.** One compilation after the upgrade.

**Test.** `tests/compute/test_compiled_kernels.py::test_cached_machine_code_with_a_flipped_bit_is_compiled_again`
