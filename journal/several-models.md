# Several models in one deployment

## Problem

Each model needed its own servers, ports, authority and kits. Keys were global in 75 files, and each process held one schema.

## Decisions

Only the chosen options were built, so the others have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keys | `ModelStore` maps them to `model-data/NAME/`. The default model uses the unwrapped store. | A key builder with a model argument changes every transition, and needs a migration. |
| Eligibility | The store hides other members and their credentials. Each read carries the record's revision, without its value. | A copy of the member and credential records for each model: a rotation or a restore would have to update all copies, and 5,000 members exceed a transaction. |
| CPU | A pool of compute workers for each model, started on demand. | One pool with deficit round robin: tasks cannot be preempted, its size follows one schema, and a hung worker would affect every model. |
| Watches | Each model has its own etcd connections in the control process. | One store has 128 connections, and each watch holds one. A coordinator watches about 20 prefixes. |
| Objects | One catalog, and one collection that reads all models at one revision. A history is copied. | Reference counts or owner records add a key to every upload. |
| Election | One term for all models. | A term for each spreads the load, but the roles and leases in the heartbeats would multiply. |
| Failures | A model's failed links steer only its own attempts. | In the server's report, they exclude servers from every model and rotate the coordinator for ever. |
| Retirement | The keys stay, read-only, and uncommitted rounds reject every member. | Deleting them leaves a member without the outcome of an acknowledged update (P1). |
| P2 across a restore | A model that is added later starts at the restore's first version. | Recording names in the kit misses those that were added with another kit. |
| Comparison | Each member sends a pair for the two current releases. | Joining each model's own evaluations does not ensure the same rows. |

An unreadable checkpoint of one model holds only the objects that precede its publication, so the others' garbage is still collected.

## Wrong guesses

- Failing only the writes of a retired model was not enough. The refusal recorder logged its failure as unexpected, and the coordinator
  could read the retired state before it was cancelled. Its reads now fail too, and a loop that gets this error waits for cancellation.
- Each model's ages changed at their own multiples of 5 s, so ten models would have changed the heartbeat twice a second. They now
  change together.

## Measurements

`benchmarks/models.py`, with three local servers of two cores each, on a shared machine of 32 cores whose load average was 60 to 250.
That load inflates the times alone too, so the ratios of times are weak evidence. The reference load was not run.

| Measure | Goal | Three alternating runs |
|---|---|---|
| Close to download of 20,000 values, p99 of 50 rounds: alone, and beside 25 million values with 6 members | 2x | 0.78 and 0.90 s, 0.63 and 0.93 s, 0.77 and 0.55 s |
| The same, median | | 0.36 and 0.48 s, 0.44 and 0.50 s, 0.28 and 0.37 s |
| CPU of three models together, against one after another | 1.2x | 0.89x, 0.96x, 0.82x |
| CPU of ten idle models, against one, over 40 s | 1.5x | 1.27x, 1.28x, 1.52x |
| The same at load 35, after one report copy per heartbeat and a 5 s poll of named indexes (not measured apart) | 1.5x | 1.26x, 1.23x, 1.39x |

The runs one after another last longer, and so include more of the servers' idle cost of about 0.13 cores. An earlier series of 16 s gave
1.34x, 1.18x and 1.61x for the idle models. One earlier run beside 10 million values gave a p99 of 0.70 and 1.13 s.

The fault campaign with `--models 2000 200000` on five servers passed five times, with a paused coordinator and once with killed control
processes. The checker replays only its own updates, so the PyTorch members train a fourth model, which must only keep committing.
