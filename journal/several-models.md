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
