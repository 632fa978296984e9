# One flipped bit in the moving average made every later candidate wrong

**Found by** a model tester of disk faults. The next four candidates had weights of 1e34 to 1e37, with valid digests.

**Cause.** The average was the only long-lived scratch file without checksums. A candidate's model and step were also hashed
only after they had been read back.

**Fix.** The coordinator keeps a checksum of each segment of the average in memory, and restarts the average when one fails. It
also compares a candidate's hashed files with the checksums of what it wrote.

**Cost.** One xxh3 pass per read and write of the average, and one more read of each candidate. No round waits for them.

**Tests.** The first two of `tests/releases/test_candidate_disk_faults.py`
