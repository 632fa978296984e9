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

## Format 3

Raising `PROTOCOL_VERSION` made a server refuse its own data, because one comparison served both peers and
stored copies. Peers must now be equal, and a stored version may be older. The policy version joined the
identity: a server with another one had been solving layers.

Format 2 locked out the old release by moving every credential to another prefix. Repeating that for each
release was rejected. Authentication now reads the identity in the same request, and answers 503 unless it
is this release's. That also stops the first upgraded server from writing fields that the majority cannot read.

### Agreed settings

One server with `report_visibility = "named"` in its file gave members named results.

| Option | Why not |
|---|---|
| Refuse a server whose file differs | No rolling restart could apply an edit |
| Store the coordinator's file once | The odd file wins if its server is elected, and editing all files stops working |
| Always use the majority's value | Two of three files would reveal reports |
| Mark a differing server `degraded` | The documented rolling restart waits in `cluster wait` for ever |

Chosen: every server records its file, and a value changes when all have it. The migration cannot wait for
all files, since a majority must be enough to serve, so the choice is provisional until the last server starts.
A missing file counts as `"anonymous"`.

### The schema of an export

A version's digest covers its header, and clients rebuild that header when they apply steps, so an
existing deployment cannot add its buffers to it. A file beside the export works everywhere, but is lost
when only the model is copied. Both are used: the header for new models, and only where the tensors imply
another schema; the file otherwise. The first attempt derived the header from the schema, which changed the
digest of an export that was imported with other `--layer` options. An export's header is now kept as it is.

### Format 1 rows were not converted at the upgrade

Reading them in place takes about 25 lines. Converting them needs the same reader, plus a writer, intents,
and a rewrite of the checkpoint and of pending admissions: 60 GB for 600 members with a 100 MB model, before
the first round, and no longer one transaction. The archive index could be deleted instead, but in an upgrade
every server would rebuild it at once, and uploads would wait for that: 5.5 minutes for a year of rounds.
