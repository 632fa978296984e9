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

## Upgrades to 3.6 and 3.7

Comparing minor versions was not enough. In early 3.5 releases a promoted learner stays a learner in
the database from which 3.6 reads the membership (etcd issue 19557), and every rejoin promotes a
learner. After two rejoins on 3.5.16, a server that was reinstalled with 3.6 removed its voter and
could not start. etcd's upgrade guides require 3.5.26 before 3.6, and 3.6.11 before 3.7.

The peers' `/version` alone misses the server's own disk, and says nothing when all servers are
upgraded together. Refusing whenever a peer is down would also stop an upgraded server from
restarting during a failure. So each disk records the version that last started on it.

etcd 3.7 truncates a log whose first records are damaged, and then dereferences the metadata of a
snapshot that does not exist, in `etcdserver.bootstrap` (read in the source of 3.7.4). A crash there, or
in the `wal` and `snap` packages, now counts like one in bbolt. No build of 3.6 or 3.7 was available, so
the tests run real 3.5.16 and 3.5.30 members beside a script that prints the version or the trace.
