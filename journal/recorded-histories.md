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
