# Reports during the uploads

Each member of the target load reads the previous report before its upload, and each upload adds a revision to it. The p99 of the status
and of reports was 3-5 s. A request made four metadata reads in sequence, two of them unmerged. One of those made etcd, five to 13 times, load every
evaluation of the round. The worker then built the report of all 5,000 members, and discarded all but one.

## Options

| Option | Outcome |
|---|---|
| Serving a revision up to a second old | Rejected. A report could lack an acknowledged evaluation. |
| Learning the new keys from a watch | Not built. Every store would need a new method, and 36 workers would receive every event. |
| Scanning in the merged Raft entry | Not built. Each worker has another revision, and the scans would delay the leader's writes. |
| Trusting the local member's new entries | Rejected. Every other read is confirmed. |
| **A merged count, a local scan at its revision, and a confirmation of only the new keys** | Chosen, as `Range.known_count`. A confirmed count shows that no key is missing. |
| **Building only the reader's entry and the anonymous statistics, from the previous revision's columns** | Chosen. A random test compares the result with the anonymized whole report. |

The authentication, the settings and the count are now read concurrently.

## Results

The next anonymous revision, with 5,000 members, about 3,700 evaluations and 20 new ones. CPU time on a saturated VM, one run each, with equal bytes:

| Evaluations | Before | After | A worker's first build, before | After |
|---|---|---|---|---|
| Accuracy only | 79 ms | 17 ms | 330 ms | 110-160 ms |
| With a confusion matrix and two metrics | 194 ms | 29 ms | 580 ms | 270-300 ms |

Round 2 of `benchmarks/round.py local --servers 5 --members 5000 --live 2000 --parameters 1e4 --layers 2 --downloads headers --read-reports --processes 16 --transfers 10 --rounds 2`,
on 32 cores of an AMD EPYC VM with etcd 3.4.23. Three alternating runs each, all verified against float64. The second column also has the
[merging process and the shared decoding](control-process-load.md). Its last run waited 207 s for the host's CPUs, and no other more than 44 s.

| | 57e9d0ec | 9f68015f |
|---|---|---|
| Report p99 (s) | 1.41, 1.00, 1.26 | 0.57, 0.52, 0.82 |
| Status p99 (s) | 0.55, 0.50, 0.57 | 0.39, 0.44, 0.49 |
| Uploads (s) | 18.5, 16.9, 19.3 | 11.3, 12.5, 15.5 |
| CPU (core-s) | 342, 316, 370 | 201, 245, 283 |
| Raft entries | 2,064-2,151 | 462-553 |
| Round 1, which reads no report: CPU (core-s) | 174, 161, 163 | 149, 158, 187 |

Three servers and the members on four saturated cores gained little: 299 and 368 core-seconds in rounds 2 and 3 before, and 292 and 316 after, in one run each.
With one worker a server, about 50 queued requests had already shared each build. The status p99 stayed at 5-8 s there.

## What remains

The goal of 1 s is missed. In one run of 7bb3b445 on nine machines, the status had a p50 of 0.6 s and a p99 of 2.0-2.3 s, and reports 0.6 s and 1.9-2.1 s.
About half of the requests over 1.2 s fell in three or four intervals of 5 s, which were the same for both routes and all load machines. So something
that all servers share stalls, probably the metadata. Its cause was not traced.

- By the code, a worker that has not seen a credential authenticates it before it reads the status, which doubles that request's round trips.
- A worker's first request for a round reads all of it. With 36 workers, that alone is 2% of the requests.
- With `report_visibility = "named"`, each revision is still built whole.
- The rest of a build is mostly sorting each column again.
- The status of a deployment whose current release is a recent version still builds that release's report after each late evaluation.
