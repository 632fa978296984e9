# A test of 1,500 concurrent reads exceeded the read timeout

- **Found by:** one full run of the tests on an overloaded machine.
- **Symptom:** `test_batched_reads_return_only_their_own_keys` raised "no majority of servers confirmed a read in 3.5 s". No server logged a fault.
- **Likely cause:** The test's tasks trigger a full garbage collection, which scans every module that the test suite imports.
  It took 0.7 s of the longest read's 0.8-0.9 s, and takes longer without a free CPU. The failure itself was not repeated.
- **Fix:** The test process freezes its imported objects, as a server's processes do. The longest read then took 0.3 s, in one run on each
  etcd version. The test and the timeout are unchanged.
- **Cost:** None in the product.
- **Test:** That test, in `tests/metadata/test_store_contract.py`.
