# Where a full-size round's time goes

**A healthy round of the target load now takes 12-14 s from the close to a download, where 0.5.0 took 34 s or more. The limit is 2.6 s.** Only the goal for
the coordinator is met, and only in healthy rounds of that load. [What stands in the way](#what-stands-in-the-way) has the others.

## The question for separate machines

One machine cannot hold the target load, and has no distance between its servers. On nine servers of 8 cores in three sites, how long does each phase
take before and after the changes of 0.6.0, healthy, with stand-ins, and when a site is lost and returns? The smallest cluster that answers this has those nine servers, and four machines for the members.
Three such groups ran for the last hour, so that each could run the old and the new code.

## Method

`benchmarks/round.py` with `--downloads headers --processes 16 --transfers 2 --observer --read-reports`, the 100 MB model and etcd 3.5.30, in a new deployment for each run.
The sites are 40, 60 and 80 ms apart, and members have no delay. A round closes at its last upload, which is the worst case for the Gram matrices.
The VMs have AVX2, 51-94 float32 GFLOPS a core, and 22 GB of free disk, **far below the sizing**. Their hosts took up to 36% of a server's time in a round, most often in group B, and their disks stalled for seconds.
A tracer recorded each stage's requests, and a sampler each machine's counters. Sites were killed 1.0-2.4 s after the close (up to 5.3 s in two old runs), and restarted when that round was committed.

"Old" is e91ea723. The new runs span several commits, because they found bugs: 7bb3b445 (†), 42218ce6 (‡), 811e1c00 (§), 174f7fe4 (¶), 2eb95ddf (#) and ff0924cc (unmarked).
Wherever the reports were exported, each acknowledged update was in its round's report, and all members saw one digest. **These matched float64:** all three versions of one
target run (§, with 2,000, 4,001 and 5,001 rows, the lost site and its return; errors of 0.66-0.88 of the tolerance), and five versions each of one old and one new reference run.
For that, a wrapper that is not in the tree divided the verifier's blocks among 13 machines. The other runs were not compared.

**The limits** add 3.2 exact passes of 4.7 core-s per 600 rows on all cores, eight round trips of 80 ms, and 0.3 s for the download. They assume a complete Gram matrix at the close.
A lost site adds 1.5 s for its detection, and the fetch of 4/5 of 7/9 of all rows by six servers at 0.25 GB/s. The target's uploads need 31 s, for 7.7 GB a server.

## Every run

Seconds from the close to a verified whole download. Each cell lists a group's runs in their order.

| Round | Limit | Goal | A, old | A, new | B, old | B, new | C, old | C, new |
|---|---|---|---|---|---|---|---|---|
| Target, 2,000 rows | | | 13.7, 27.3, 15.5 | 9.6†, 9.5†, 7.0‡, 7.2§, 8.6 | 19.5, 17.3 | 10.3‡, 8.6¶, 9.4# | 15.9, 14.7 | 7.3‡, 7.6¶, 7.9# |
| Target, 4,000 rows | | | 32.1 | 11.9†, 9.9 | 165 | 12.1‡ | 25.3 | 9.8‡ |
| **Target, 5,000 rows** | 2.6 | 8 | 98.4 | 14.3†, 13.6 | 48.9 | 26.9‡ | 33.8 | 11.9‡ |
| **A site lost, 4,000 rows** | 27 | 50 | 103, 118 | 61†, 98‡, 52§ | 363 | 66¶, 198# | 115 | 76¶, 54# |
| **Its return, 5,000 rows** | 2.6 | 1.25 x | 42, 49 | 13†, 179‡, 85§ | 102 | Not read# | 29 | Stopped after minutes‡, 56# |
| **Reference, rounds 2 and 3** | 1.1 | 3 | 7.5, 7.7 | 4.2†, 4.6†, 3.7, 3.1 | 10.2, 12.1 | 3.6, 7.2 | | 8.0, 3.6 |
| The same, a site lost | 6 | | 19.2 | 16.1†, 14.5 | 24.6 | 15.0 | | 14.3 |
| The same, its return | 1.1 | 1.25 x | 9.9 | 5.7†, 5.1 | 9.0 | 8.2 | | 7.3 |

Three runs were stopped in the returning round, once its defect was known. One more lost site (C, ‡) has no time, because its reports were not exported.

| Healthy target round, 5,000 rows | Old (3 runs) | New (4 runs) | Goal |
|---|---|---|---|
| Uploads | 105-113 s | 73-83 s; 108 s with a starved load machine | 31 s (limit) |
| Status, p99 | 2.9-4.3 s | 1.8-2.1 s | 1 s |
| Report, p99 | 4.3-8.0 s | 1.9-2.1 s | 1 s |
| Acknowledgement, p99 | 2.7-3.5 s | 2.2-4.7 s | |
| CPU of all servers | 4,180-5,090 core-s | 2,750-2,900 core-s | |
| Memory of the largest server | 5.2-5.6 GB | 5.4-5.9 GB; up to 6.9 when a site returns | 6 GB |
| Coordinator changes without a fault, in all their rounds | 6 in 9 rounds | 0 in 12 | 0 |

In the runs with a lost site, the coordinator still changed without a fault: five times in the five new target runs that finished (old: eight in four), and once in three new reference runs.

## The healthy target round, in group C

Times are seconds, summed over a phase's repetitions. Shares are of the servers' core time until 90% had finished: computing, sending, disk, waiting. The hosts took the rest.

| Phase | Old: half; 90%; last | Shares | New: half; 90%; last | Shares | What is waited for now (inferred) |
|---|---|---|---|---|---|
| 2,000 uploads | 52; 95; 113 | 50, 8, 1, 37 | 32; 63; 73 | 53, 10, 2, 34 | Each member's serial metadata requests |
| Gram passes | 5.4; 6.4; 6.7 | 66, 2, 0, 31 | 0.7; 1.4; 1.4 | 43, 4, 0, 52 | The slowest server |
| Their reductions | 3.5; 4.3; 5.2 | 19, 6, 1, 73 | 0.1; 0.1; 0.2 | 13, 3, 0, 83 | One round trip |
| Solves and replans | 2.9; 4.6; 5.0 | 24, 2, 1, 72 | With the exact passes | | |
| Exact passes | 5.9; 7.1; 7.5 | 61, 2, 0, 36 | 5.2; 5.6; 5.8 | 69, 3, 0, 28 | Each pass's slowest server |
| Assembly | 1.1; 1.3; 1.4 | 20, 3, 0, 74 | 0.4; 0.4; 0.5 | 30, 5, 1, 62 | Peers' payloads |
| No stage runs | 3.3 | | 1.7 | | The coordinator's assessment (1.0), reads and plan |
| **Close to publication** | **29.1** | 38, 2, 0, 58 | **9.7** | 50, 3, 0, 45 | |
| Publication to whole download | 4.7 | 23, 4, 0, 70 | 2.3 | 26, 5, 1, 66 | One metadata commit, behind 2,000 evaluations |
| Status, p50; p99 | 0.9; 3.0 | | 0.7; 1.8 | | |
| Report, p50; p99 | 2.1; 4.3 | | 0.7; 1.9 | | |
| Acknowledgement, p50; p99 | 0.9; 2.8 | | 0.7; 4.7 | | A server whose disk stalled |

The long tail is 2.1 s in the old round, where the farthest site had the last server in 14 of 16 stages, and 0.4 s in the new one. In runs with a server that
loses 10-30% of its time to the host, that server is last in nearly every pass: 2.5 s where the median is 0.4.

The reference round (A old; C new, 3.6 s) spends 1.3 s and 0.2 s without a stage, 0.6 and 0.4 on Gram matrices, 1.2 and 1.1 on solves and passes, 1.3 and 0.5 on the assembly,
and 3.2 and 1.4 on the download. Its servers wait for 74% and 55% of the time until the publication.

## The lost site, in group C

| Phase | Old: half; 90%; last | Shares | New: half; 90%; last | Shares |
|---|---|---|---|---|
| Until the successor's first stage | 8.4 | | 8.1 | |
| Resuming the matrices (new: while fetching) | 2.5; 4.8; 5.2 | 49, 11, 1, 32 | 7.7; 8.0; 8.1 | 45, 13, 2, 35 |
| Fetching, and Gram passes | 42; 56; 63 | 39, 7, 3, 46 | 15; 22; 23 | 41, 9, 2, 44 |
| Their reductions | 6.8; 11.3; 12.0 | 11, 4, 0, 84 | 0.8; 1.4; 1.4 | 13, 3, 0, 83 |
| Solves and exact passes | 10.6; 13.8; 14.2 | 49, 2, 0, 48 | 6.0; 6.3; 6.4 | 75, 2, 0, 21 |
| **Close to publication** | **108.7** | 35, 6, 2, 54 | **51.4** | 45, 9, 2, 42 |

## Stand-ins

| Measurement | Old | New | Goal |
|---|---|---|---|
| Update for 450 members, one core of 62 GFLOPS (three of each, at once on one machine) | 340, 344, 347 s | 176, 177, 181 s | 150 s at 78 GFLOPS |
| Their targets, once per absence | 841-852 s | 821-842 s | |
| Update for 3,000 members, four threads of 58 GFLOPS (one run) | Not run | 410 s; targets 1,877 s; 2.3 GB | 400 s |
| Reference load with 200 overdue members: publication to the next stand-in (one run each, in groups A and C) | 250 s at first, then about 140 s | 162 s at first, then 20-28 s; one that the next version overtook represented 100 | |

The new rounds with that worker took 3.5-4.1 s from the close to a download, and those before it 3.5-4.0 s. No target run had references.

## Each change's own gain

These are in the records of the changes: [Gram passes](gram-pipeline.md), [passes by the layers' owners](passes-by-owners.md), [incremental passes](incremental-passes.md),
[reads, assembly and download](close-path.md), [the control process](control-process-load.md), [reports](incremental-reports.md), [the fetch](lost-site.md), [a round's servers](round-servers.md)
and [stand-ins](stand-in-speed.md). Those records compare groups of changes, or later commits. The stand-ins' gain is in the table above and in their record.

To separate the others, the commit after each change ran in turn with e91ea723, three times, on one VM with 32 cores and etcd 3.5.16. Each row's gain is its difference from the row above.

```sh
python benchmarks/round.py local --servers 5 --members 1000 --live 500 --rounds 4 --parameters 5e6 --downloads headers \
    --processes 16 --transfers 4 --observer --read-reports --kill-round 4 --kill-count 2 --kill-delay 0.2
```

| Commit, and what it adds | Close to download, round 2 (s) | Round 3 (s) | Two servers killed (s) | Report p99 (s) | Servers' core-s |
|---|---|---|---|---|---|
| e91ea723 | 3.74, 2.67, 3.64 | 4.13, 3.32, 3.42 | 6.36, 6.20, 7.59 | 0.70, 0.63, 0.81 | 182, 161, 175 |
| cc9b4041: the bug fixes, and shard lookups | 4.04, 2.96, 4.34 | 5.04, 2.93, 3.64 | 7.92, 5.60, 6.11 | 1.25, 0.71, 0.81 | 196, 166, 179 |
| e1292dce: passes by owners | 3.23, 5.82, 3.59 | 3.27, 3.82, 4.28 | 6.88, 7.81, 7.37 | 0.76, 0.94, 0.71 | 182, 188, 174 |
| 0f2f0f8a: incremental passes | 2.77, 3.46, 3.12 | 3.12, 3.91, 3.60 | 6.69, 6.14, 6.95 | 0.63, 0.82, 0.80 | 158, 169, 175 |
| 451eee3f: overlapped Gram passes | **2.48, 2.74, 2.19** | **2.54, 3.00, 2.49** | 6.41, 7.65, 6.45 | 0.76, 1.34, 0.74 | 158, 166, 162 |
| 9f68015f: reports, and the control process | 2.33, 2.36, 2.32 | 2.42, 2.51, 2.35 | 7.51, 5.04, 5.02 | **0.42, 0.69, 0.34** | **138, 143, 144** |
| 0b29709b: reads, assembly, download and the last Gram pass | **1.75, 2.01, 1.72** | **1.75, 1.81, 1.94** | 4.38, 7.85, 6.44 | 0.47, 0.42, 0.40 | 136, 141, 134 |
| *In a second VM:* e91ea723 | 3.81, 3.45, 4.56 | 4.11, 3.42, 4.26 | 7.17, 7.29, 6.95 | 0.90, 0.68, 1.22 | 205, 171, 231 |
| 0b29709b | 1.61, 1.81, 1.97 | 1.71, 1.76, 1.91 | 6.77, 8.06, 4.66 | 0.40, 0.39, 0.52 | 138, 137, 155 |
| 7bb3b445: the fetch, and a round's servers | 2.01, 1.67, 2.07 | 1.96, 1.73, 1.89 | 5.18, 4.83, 5.05 | 0.43, 0.42, 0.47 | 148, 138, 137 |
| 7488cfd4: later fixes | 2.01, 1.96, 1.68 | 1.81, 1.72, 2.08 | 5.02, 5.37, 4.68 | 0.38, 0.49, 0.43 | 140, 154, 137 |

Bold figures lie wholly below the row above. Report p99 and CPU time are of round 3. The overlapped Gram passes and the close path each gain about 0.6 to 1 s, and the reports and the control process 12% of the CPU time.
**The two changes of the passes show no gain here,** and the fetch's lies within the range of the row above. This load has no distance between its servers and a fifth of the target's rows and values, so it understates
changes that save round trips or passes over many rows. The first VM's host was busy: the cores waited for it for up to 1,400 s in a sequence of 900 s.

All versions matched float64, except two of one run of 0b29709b, whose verification reached the sequence's timeout. That timeout also left the last two commits to the second VM.

A small federation neither gains nor loses. With 20 members and five servers on 32 cores, the third round took 1.87-2.15 s before and 1.78-1.88 s after, in three alternating, verified runs.

## What stands in the way

| Goal | Measurement |
|---|---|
| Target, 8 s | The solves and passes take 5.8 s, of which the first pass takes 2.4: it reads all rows, with the cores 82% busy. The last Gram pass takes 1.6 s for a few rows, the assessment 1.0 s on one core, and the download 2.3 s. No single phase holds the missing 4 s. |
| Reference, 3 s | The download takes 1.4 s of 3.6, and each of five stages at least a round trip of 80 ms and the slowest server's time. |
| Lost site, 50 s | The busiest survivor needs 28 s at link speed. The successor's first stage starts 6 s after the kill, and it then receives 400 MB of summaries over the links that the fetch fills, and needs 3-5 s to add them. |
| Its return, 1.25 x | **Not reliably better than 0.5.0.** Returned servers take their layers back without the matrices, so 14 layers are computed again, which took 28 s of the uploads. Any further disturbance then falls after the close. |
| Any large round | A write that takes over 0.5 s marks a disk as failing, and its server is left out at once, even if the stall ends a second later. That cost about 15-45 s in four runs (26.9, 76, 85 and 56 s above). It is the most valuable next change. |
| With too little disk | Tiles that cannot be saved are fetched in every pass: 198 s and 179 s above. |
| Status and reports, 1 s | The median is already 0.7 s, which is several round trips between sites for a confirmed read. About half of the slow requests fall in a few intervals, whose cause was not traced. |
| Stand-ins, 150 and 400 s | The cores were 20-25% slower than those of the goal. At their speed the arithmetic needs 138 s and 246 s. |
| The two regressions against 0.4.0 | [The download's](close-path.md) likely cause is removed, but 15 servers were not run again. [A starved server on capped links](round-servers.md#not-solved) has single runs, and still adds traffic to every upload. |

## What the full-size runs found

Tests and small runs had shown none of these: [returned servers that never read their rows](bugs/repaired-server-never-reads-its-rows.md), and
[a healthy server excluded for a long response](bugs/slow-stage-response-excludes-server.md). The fix of the first allowed [a wrong model](bugs/second-solve-mixes-owner-sets.md), which its review found.

**Wrong guesses.** The uploads' long tail in one run was a starved load machine, not a server. The 8 GB of writes during a recovery were saved stripes, not repairs.
