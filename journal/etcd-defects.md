# Defects of accepted etcd releases

The facts are from etcd's changelogs, its source at the named tags, and its upgrade guide. 3.4.23, 3.5.16 and 3.5.30 were run; 3.6 and 3.7 were only read.

## Defragmentation

Before 3.4.38, 3.5.23 and 3.6.5, applying a received snapshot and defragmenting both rename a file to `db`, without a common lock. If the
defragmentation is last, etcd runs on an unlinked file, and `db` is outdated. The servers defragment by themselves at the quota.

| Option | Result |
|---|---|
| Refuse those releases | That includes Debian's packages, and running deployments. |
| Never defragment on them | The NOSPACE alarm would need an operator. |
| Defragment while etcd is stopped or starting | That needs `etcdctl` or `etcdutl`, or a flag that 3.4 lacks. |
| Restart etcd after every defragmentation | A database full of live data would restart it for ever. |
| Restart it only after a possible overlap | Chosen. |

etcd writes a `.snap` file before it applies a snapshot. The server lists those files, reads through the Raft log, and then defragments. After that read, only a
member that falls 5,000 entries behind receives a snapshot. If there is a new file afterwards, or the outcome is unknown, etcd is restarted. It refuses a
database that is older than its snapshot, and the server rejoins. `tests/supervisor/test_metadata_quota.py` shows that on 3.4.23 and 3.5.16, by making the
late rename itself. The race inside etcd was not reproduced.

## Unsynced renames

etcd syncs the directory after a received snapshot only from 3.5.35, 3.6.15 and 3.7.2, and after a defragmentation from 3.5.37, 3.6.18 and 3.7.5.
The server now syncs it after its defragmentation, and whenever `db` has a new inode. After a power loss before that, etcd replays its log onto the old file,
or refuses it as above. No test cuts the power there.

## Smaller mismatches

| Assumption | Fact | Change |
|---|---|---|
| Any 3.7 works | 3.7.0 to 3.7.3 panic on log entries of 3.5 | They are refused. A disk does not show whether a peer's log has such entries. |
| 3.5.26 suffices before 3.6 | The guide requires 3.5.32 | Required. |
| A malformed record logs `proto: ` | Some builds of 3.7 print a no-break space | The pattern ends at the colon. |
| The message is `wal: max entry size` | So in 3.4.23 and 3.5.6, but `[wal] max entry size` in 3.5.16 and 3.7.5 | Both match. |
| etcd loads its newest `.snap` file | 3.7 does not | Its damage causes no rejoin there. |
| apt or conda installs 3.5 | Debian 12 and conda-forge have 3.4 | The docs and the error name etcd's own releases. |
| The quota overlooks nested puts | Only before 3.5.33, 3.6.14 and 3.7.1 | The extra put stays for those. |
