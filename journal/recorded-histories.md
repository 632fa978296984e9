# Independently recorded histories

A model tester who had not written the code recorded members and administrators with a recorder and a checker of its own, on one machine.
Each server had its own network namespace, ext4 image and boot ID, so a power loss dropped unsynced writes.

At 867124d, ten recordings on 1, 3 and 5 servers with etcd 3.4 and 3.5 had 253,000 requests and 194 faults of 42 kinds: kills, pauses,
partitions, power losses, full, frozen, damaged and old disks, wrong clocks and a small etcd quota. They included 5 machine replacements, 4 moves,
8 restores and 2 upgrades from 0.3.0. The only violation was [a single server's exit on a full disk](bugs/single-server-exits-on-full-disk.md).
In the last run, the checker's 140 checks detected all 270 altered records. Reading the code found four worse bugs in the same hour.

The tester relaxed checks that had fired on behaviour which it judged intended:

- A revocation discards last known scores, and can change a rejection's reason. A released version's report gains evaluations.
- A changed `release_interval` restarts the count of a stall, and members with one class do not choose the metric.
- A server without a majority can answer 429, and the audit log has a forwarder's address.
- With `retained_versions` of 20 or less, no resumed download is required.

A reused upload ID was sent only with another update ID, since [the same one](bugs/reused-upload-id-mixes-files.md) cannot be told apart.
Not recorded: large models, 600 members, slow links, other file systems, and upgrades from 0.1.0 and 0.2.0.

## 0.6.0

Another model tester adapted the recorder, and recorded 12 runs on 3 and 5 servers with etcd 3.5.16, from c5d63b79 to 98562c84: 131 faults and 265,402 requests. No update was lost, and no answer was wrong.
Five servers on six cores, beside a second cluster, once published nothing for 52 s after a full disk and a kill. With less load, that took 5 s.
The last three runs had 33 faults of 24 kinds, 5,471 acknowledged updates, 486 rounds, 22 models, 92 releases, 7 promotions, 17 retirements and 12 erasures. The checker detected an alteration for 152 of its 154 checks; two have none.
One check was corrected: a failed evaluation's `sample_count` ranks a member without a known accuracy in `largest_members`.

A third tester repeated it at 32b84b9e, while the host took 20-30% of the cores' time and the load was near 100. That gave only 11 faults, 22,740 requests and 81 rounds, with no safety violation and five timeouts:
three stalls over 45 s, one repair over 120 s, and one backup over 200 s. The longest stall, 129 s, had three changes of the coordinator after read timeouts. Side by side, 98562c84 was equally slow, with a median request of 2.3 s.
The checker detected 136 of 137 alterations there; the other changed a status that no second one followed.

Not recorded: stand-ins, statistics, invitations, restores, moves, the release rules with 40 or more members, added latency, and torn sectors.
