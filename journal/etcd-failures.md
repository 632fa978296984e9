# Why etcd exited

## Problem

Three exits in a row counted as a damaged disk. An unknown flag, an unreadable key or an incompatible
version therefore discarded an intact disk and removed its voter, and the new member failed too.

## Options

| Option | Result |
|---|---|
| List the harmless failures | An unforeseen one still discards the disk. |
| Start etcd on an empty directory as a control | Not built: a downgraded etcd or a wrong file owner passes the control, and fails only on the intact disk. |
| Require a message that names damage | Chosen. An unforeseen message leaves one server down with its disk, which an operator can empty. |

The log, database and snapshot files of 3.4.23, 3.5.16 and 3.5.30 were deleted, truncated, zeroed or
overwritten, 57 ways each. etcd exited within 2 s in 54 of the 171 cases, and the patterns, which were
written from that output, match all 54. Five printed only a fault address, so a crash counts if the
crashing goroutine's stack is in bbolt.

## Versions

etcd parses its flags before it handles `--version`, so appending that flag checks the real command.
That call has no timeout. One would also expire while the server is paused, and `subprocess` implements
it with `time.sleep`, which failed with EINVAL under the campaign's libfaketime.

The first comparison with the cluster's version stopped healthy servers: a new cluster reports 3.0
until its leader has asked every member. That value now means "unknown".

## NOSPACE

The first rule defragmented only if etcd reported enough free pages. After a compaction it reported
10.4 MB in use, of which defragmentation left 7.6 MB. So each alarm on a full file gets one attempt.
