# Migrating format 1, and locking out its servers

Release 0.1.0 checks nothing about its peers, and ignores unknown fields. One of its servers that
keeps running after an upgrade could drop new fields, or serve reports that are now anonymous.

| Measure | What it stops | What it leaves |
|---|---|---|
| Refuse peer requests and responses without the identity header | Shard writes, computation, readiness and election | Everything that needs only etcd |
| Raise `format_version` in the published version's record | Downloads, uploads, the status | Reports, receipts, pins, enrollment |
| Move the credentials to another key prefix | Every authenticated request, with status 500, so clients fail over | Its etcd member, which is harmless |
| Raise the version of the supervisor's disk record and of the SQLite file | The next start on a migrated disk | |

All four are used. The two changes to the metadata fit one transaction (1.8 MB for 5,000 members),
so there is no intermediate state to recover from. Until it commits, a new server answers 503: a 401
for the credentials that have not moved yet would end members' loops.

Waiting at every start for a majority with the same identity was considered and dropped. A wiped
server learns replaced machines' addresses from its supervisor, which would not be running yet.

The test fixtures were written by release 0.1.0. etcd stores its peers' ports in its log and
database, so the tests edit them in place and recompute the log's running CRC. Restoring an etcd
snapshot instead would not test opening the released log. Their first run found that moving a
package had renamed the metadata key of aggregator files.
