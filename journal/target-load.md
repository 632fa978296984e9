# The target load

The target is 5,000 members, 2,000 of them live, with the 100 MB model on nine servers of 8 cores.

## Reports

One report of 5,000 members with 4,000 evaluations, in CPU time on a saturated AMD EPYC VM (the best of three):

| Step | Before | After |
|---|---|---|
| An anonymous reader's view, with its JSON | 19 ms | 1.1 ms |
| The next revision: decoding | 52 ms | Only the new evaluations |
| The next revision: building | 407 ms | 156 ms |
| Builds for requests that queue while evaluations arrive | One each | One for all |

An anonymous report lists every other member's rounded score, so its size, and that 1.1 ms, still grow with the members.
Serving a revision that is up to a second old would have been simpler, but a member would then miss its own evaluation.

## The question for separate machines

One machine cannot hold this load: the stored updates take 170 GB, and a round needs over 2,000 core-seconds. Does it run on nine
servers of 8 cores, within 10 s from close to download, 3 s for the acknowledgement p99, 1 s for the p99 of the status and reports, and 6 GB
a server? Where do its time and memory go? The smallest cluster that answers this has those nine servers, and 32 cores for the members.

## First run (ffcb76a)

Nine servers and four load machines, each a virtual machine of 8 AMD EPYC cores whose speeds differed by up to 1.6 times. The hypervisor took
10-20% of the CPU time, and the network stack competes with the server. All members of a round read the status and the previous report, and then
upload. None has evaluated that version before, so each upload adds a revision to the report. Members request only the new version's headers.

| Round | Rows | Uploads took | Acknowledgement p99 | Status p99 | Report p99 | Last acknowledgement to first response |
|---|---|---|---|---|---|---|
| 1 | 2,000 | 58 s | 2.2 s | 1.0 s | | 10 s |
| 2 | 4,000 | 70 s | 2.7 s | 4.2 s | 8.2 s | 37 s |
| 3 | 5,000 | 83 s | 3.1 s | 6.3 s | 8.2 s | 64 s |
| 4, spread over 90 s | 5,000 | 93 s | 3.4 s | 3.9 s | 6.4 s | 66 s |

In round 4, the compute workers used 2,500 core-seconds, the HTTP workers 1,400, etcd 990 and the control processes 570. The coordinator changed
three times without a fault. Small local runs had shown none of the following.

| Cause | Change |
|---|---|
| After each publication, the merging server had a backlog of over 1.5 s. All workers then [stopped merging](bugs/merging-ends-under-load.md) for up to 64 s. | The timeout counts from the latest reply. A worker combines its simultaneous reads. |
| A status batch with two new callers had over 32 keys, so it was never merged. | Reads of up to 192 keys are. |
| Under constant writes, most confirmations compare two revisions, and each comparison added a Raft entry. | Only a member that lags adds one. |
| While a round was overdue, the guard read all members, evaluations and admissions every second. | It reads at most 500 entries a second. |
| Gram passes took 20-45 s, and the close waited for the running one. | Saved sketches, so that a pass reads only its new rows. |

Reading the code then showed two more. Every evaluation of a candidate rewrote one key, so no two could share a Raft entry; they now rewrite one of 256.
While a participant's evaluation was missing, every status read all evaluations; it now reads the missing one.

## Second run (c181d581)

The same sizes on new machines, with the changes above and with the reuse of shard files. One run each, on different machines, cannot separate their gains.

| Round | Uploads took | Acknowledgement p99 | Status p99 | Report p99 | Close to first response | CPU (core-s) | Largest server |
|---|---|---|---|---|---|---|---|
| 1 | 45 s | 2.1 s | 1.3 s | | 8.3 s | 1,350 | 3.1 GB |
| 2 | 45 s | 1.7 s | 2.1 s | 2.8 s | 22 s | 2,330 | 4.7 GB |
| 3 | 60 s | 2.5 s | 3.1 s | 4.5 s | 37 s | 3,420 | 5.5 GB |
| 4, spread over 240 s | 242 s | 1.5 s | 1.6 s | 1.9 s | 23 s | 4,320 | 5.3 GB |

During the uploads of round 3, etcd fell from 891 core-seconds to 341, the HTTP workers from 1,265 to 877, and the control processes from 339 to 228. The coordinator
never changed. Workers still stopped merging 103 times, against 421. Neither run's models were compared with float64, which would take about an hour a round on 8 cores, by extrapolation.

The acknowledgements and the memory meet their targets. What does not:

- **Close to download.** The passes alone take 8 s. Over half of the compute workers' samples are now the matrix products of the sketches.
- **Status and reports.** Nearly every report request builds a new revision, which blocks its worker and makes several etcd members scan all evaluations. A cheaper
  build for anonymous readers would save about half of that, by estimate. Round 1 reads no report and also missed 1 s, on saturated servers.
- **CPU per update,** which is 1.7-2.2 core-seconds with those reads. The reference load was not run on the same machines.

Layers with fewer values than there are rows remain slow: 40 layers of 50,000 values in all took 20 s to solve for 2,000 rows, on six overloaded cores.
Merging them before the first solve would change the steps, and was not tried.

[Two later runs](separate-machines.md#the-target-load) were verified.
