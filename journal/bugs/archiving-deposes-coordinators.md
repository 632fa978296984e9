# With 5,000 members, archiving deposed one coordinator after another

**Found by.** A model tester of the core.

**How it showed.** From round 40 on, the coordinator changed every 10 s, also without load, and the first batch was
archived at the 15th attempt.

**Cause.** Archiving read all 200,000 unarchived updates in one reply. Decoding it blocked the event loop for longer
than the heartbeats' timeout, and the successor started the same read.

**Fix.** Every large read of etcd is split into pages of 4,096 entries at one revision, between which the event loop
runs.

**Cost.** One more request per 4,096 entries. Archiving still reads every unarchived update.
On a heavily loaded machine, in three alternating runs with 200,000 entries, the longest block of the event loop fell
from 2.41, 1.82 and 2.56 s to 0.41, 0.46 and 0.33 s. The read took 9.8 to 11.0 s instead of 8.1 to 9.3 s.

**Test.** `tests/metadata/test_paged_reads.py`.
