# Replacing the model

The schema was a constant of every server process, so one more embedding row meant a new deployment
and new kits. The alternatives below were reasoned about, and not built.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who publishes | The coordinator, as the result of the open round | One transaction by the administrator's request: it cannot compare a range of keys, so an update admitted meanwhile would be lost. Closing the round first freezes them. |
| How processes learn the schema | Each server restarts its workers and control plane; etcd keeps running | A schema parameter in every task and message: no interruption, but every later change of the compute path would have to keep it right. |
| Updates for the old model | The open round's record has the first version of its schema | A separate key: one more read and comparison in every admission. |
| An unevaluated previous round | Commits after `evaluation_timeout` | At once, as for a rollback: its report would needlessly lose evaluations. Never: a file that no member can load could not be replaced. |
| A rollback across it | Refused, naming export and replace | A second path that changes the schema. |

Only the stages of a round compare the current schema between servers. Heartbeats and shard reads
must not: a large schema is itself an object, which a wiped server reads from its peers.

## Under faults

Two campaigns (3 servers, seed 11; 5 servers, seed 12) had 20 replacements each, between rollbacks
and restarts of all servers. All 624 rounds were replayed, with no violation and no stall. The
machine's load average was about 75 on 32 cores.

| Gap in acknowledgements, median and maximum | 3 servers | 5 servers |
|---|---|---|
| A minority fails, then the model is replaced | 1.9 s, 2.2 s | 2.3 s, 2.4 s |
| The coordinator fails just after the request | 3.1 s, 4.7 s | 3.5 s, 5.8 s |
