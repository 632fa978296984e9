# A coordinator whose metadata kept stalling kept its role

- **Found by:** A reviewer of the coordinator's longer resignation timeout, before any release had it.
- **Symptom:** With three servers, the coordinator's etcd was paused for 4 s at a time, and ran for 0.3 s in between. 5 rounds were published in 30 s, and the slowest took 12.8 s. With the earlier timeout of 1 s, there were 58.
- **Cause:** A coordinator tolerates 4 s of worse metadata access or disk than its peers have, and each eligible moment restarted those 4 s.
- **Fix:** The earlier periods of ineligibility in a term shorten that timeout, down to the 1 s of every other defect. Their sum decays by 0.1 s a second. The same run now publishes 62 rounds, and a 3 s pause of all etcd members still changes no coordinator.
- **Cost that remains:** If the coordinator's etcd hangs for good, the next round takes 7.1 s instead of the 4.0 s of the earlier timeout.
- **Test:** `test_coordinator_resigns_if_its_own_defect_recurs`.
