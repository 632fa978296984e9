# Paying for metadata per batch

## Problem

Since 0.4.0, every read and commit is confirmed on f peers and recorded by f + 1 supervisors. Each process did that by itself, each
supervisor added a Raft entry, and each server's background loops reacted to every write. With a tiny model, a round of 400 updates cost
80 core-seconds on 5 servers and 300 on 15.

A trace of 40 uploads in a minute, on 5 servers, showed 316 requests per update. The members' own operations were 334 of about 1,500. The
contact probe made 451 reads, the positions 247 commits, and garbage collection 206 reads.

## Results

`benchmarks/round.py local --members 600 --live 400 --parameters 2e4 --layers 4 --downloads headers --arrival-seconds 10 10 60`, with
`cpu_count = 4` and etcd 3.4.23. Both clusters ran at once on an otherwise idle AMD EPYC VM, on 9 and 23 cores. Ranges are of three
alternating runs, and all models were verified. The first run of the old code shared its host, and has most of its highest values.

| | Servers | CPU (core-s) | Requests to etcd per update | Raft entries | New connections | Acknowledgement p99 (s) |
|---|---|---|---|---|---|---|
| Uploads over 10 s, before | 5 | 78-86 | 32-36 | 2,791-3,856 | 20-27 | 0.62-2.02 |
| After | 5 | 30-32 | 5.2-5.3 | 333-337 | 5-6 | 0.23-0.26 |
| Before | 15 | 296-332 | 137-143 | 5,016-5,181 | 129-332 | 1.92-6.77 |
| After | 15 | 86-93 | 13-14 | 327-347 | 13-28 | 0.44-0.49 |
| Uploads over 60 s, before | 5 | 165-213 | 64-67 | 8,396-9,132 | 31-79 | 0.18-0.58 |
| After | 5 | 84-87 | 22-23 | 1,592-1,606 | 31-38 | 0.22-0.23 |
| Before | 15 | 836-941 | 338-365 | 21,174-25,651 | 366-622 | 0.43-1.10 |
| After | 15 | 275-299 | 61 | 1,677-1,681 | 119-330 | 0.44-0.46 |

That is 2.7 and 3.4 times less CPU in the burst, and 2.1 and 3.0 times with spread uploads. The aims were 3 and 5. The CPU includes
the uploads' shard writes and the heartbeats, and the requests omit those to supervisors and to the merging server. The cost is
latency at low rates: with spread uploads, the median acknowledgement rose from 0.08 to 0.15 s on 5 servers, and from 0.16 to 0.29 s on 15.

## The changes

| Change | Where |
|---|---|
| With at least 64 members, HTTP workers send small reads and transactions to the server of etcd's leader. It puts those of 10 ms per server, at most 100 ms, in one Raft entry, and confirms and records that once. | `metadata/merging.py`, `metadata/forwarded.py`, `server/metadata_forwarding.py` |
| A supervisor finds the entry in its log file and syncs that, instead of adding an entry. | `supervisor/log_recorder.py`, `supervisor/raft_log.py` |
| A position is published ten times in a row, and then every 10 s while writes continue. | `supervisor/position_schedule.py` |
| The contact probe reads every 5 s, after an election or a change of term, and after any process's slow or failed request. It used to read after every write. | `server/metadata_monitor.py` |
| A surplus hedged request finishes, and the hedge delay follows recent durations. | `metadata/hedging.py` |
| A large, complete catalog is read up to 10 s apart, and the coordinator reads its counts after they grew by 5%. | `server/storage_tasks.py`, `coordinator/round_loop.py` |

## Each change alone

Each was disabled in the final code, on 5 servers and 8 cores, with four clusters at once. Three runs each, and six with all changes.

| Disabled | Uploads over 10 s: CPU (core-s) | Requests per update | Raft entries | Over 30 s: CPU (core-s) | Requests per update | Raft entries |
|---|---|---|---|---|---|---|
| Nothing | 31-35 | 5.2-5.4 | 332-344 | 55-62 | 13.4-13.5 | 882-890 |
| Merging | 59-61 | 22-23 | 1,869-1,949 | 75-78 | 26 | 2,083-2,149 |
| Recording from the log file | 34-37 | 6.7-7.1 | 973-1,037 | 61-66 | 17-18 | 2,546-2,679 |
| The limit on positions | 37-41 | 6.9-7.1 | 456-466 | 67-70 | 18 | 1,195-1,206 |
| The rarer contact probe | 32-35 | 6.2 | 437-444 | 58-65 | 16 | 1,154-1,161 |
| The rarer reads of the catalog and the counts | 35-36 | 5.9-6.0 | 377-381 | 60-68 | 15 | 991-999 |
| Both changes to hedging | 31-33 | 5.2 | 326-340 | 55-60 | 13.4 | 880-883 |

Hedging was expected to be a large amplifier, and gains nothing here: once the rest has removed the overload, hardly a request is hedged.
It is kept for overloaded and distant servers, where its gain was not measured.

## Why the promises hold

**Merging** changes who sends a request to etcd, and neither the keys nor the transactions.

- **P1.** A transaction keeps its comparisons, nested in the entry. `group_transactions` puts only independent ones together. A forwarded
  commit is never repeated: without a reply it raises `UnavailableError`, which already meant "unknown".
- **P2.** A batch is sent after all of its requests have arrived, and its reads are part of the Raft entry. They are therefore ordered after
  every operation that had returned. They can see the batch's own commits, which are concurrent. No result is cached.
- **P3.** No reply is sent before f peers have returned the same entries for all read ranges and all put keys, and f + 1 supervisors have recorded the
  revision. It is the code of a direct request, `ConfirmedStore._confirm_snapshot`. If any transaction failed, the peers first apply a barrier.
- **P4.** The merging server has no state, lease or role. Without a quorum, or with an unverified database, it returns errors. Two may merge at once.

After any failure, a worker uses its own member, and connects again after a backoff and a successful read. A read that failed is repeated
there at once. So the loss of the merging control process fails only the commits in flight, as the loss of etcd's leader does.

**Recording** needs a committed entry that covers the revision, and that the log holds durably. etcd's status gives the entry. If the log's last
entry has that term and no lower index, the log equals that of the term's leader, which has every earlier committed entry. The supervisor then
syncs the file. After a snapshot, during an election, or if the member lags by 75 ms, it adds the entry as before.

**Positions** still advance every 0.5 s on the server's own disk, in its server directory and in `/dev/shm`. Only the peers' copies can be 10 s old
under constant writes, as they already were when idle. No acknowledged write relies on them: without a reboot the recorded index covers it, and after one the
disk is unproven. What is lost: `--confirm-disk` refuses a wholly reverted machine only if its snapshot is 10 s older than its stop, where 1 s used to suffice.

With `faults.campaign --merged`, nine kinds of faults on three servers and two topologies on five gave no violation or stall. With etcd's leader
throttled, a member waited at most 8.4 s.

## Rejected

| Option | Reason |
|---|---|
| A sequencer with its own log in one key | Not built. It needs snapshots and a migration, and admissions pause while it moves. |
| Merging on the coordinator | A server that does not lead etcd needs one more round trip for each entry. |
| Merging in each server's control process | Not built. The cost would still grow with the square of the server count. |
| Merging with few members | Not measured. Each member waits for its reply, so a batch has at most one request of each, and every request would wait. |
| Trusting etcd's commit index without the log file | It can be ahead of the log, so a kill would look like a revert. |

## What remains

- An idle server's heartbeats, probes and wake-ups, which this did not change.
- A spread round has about one batch per request, and each costs f peer reads and f + 1 records. Each upload still has its own intent.
- The minutely comparison of databases opens its connections anew.
- Round trips between sites were not measured. By the code, a forwarded request takes three, or two in the leader's site.
