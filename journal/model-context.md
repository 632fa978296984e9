# A model's context

## Problem

`Node` held one schema beside the server's connections, and `ControlPlane` ran the tasks of the model, the disk and the
heartbeats. Several models in one deployment would have had to change every route and both classes at once.

## Decision

| Type | Holds |
|---|---|
| `Node` | The configuration, peer table, metadata store, shard network, scratch directories and disk reserve |
| `ModelContext` | A `Node`, the schema, the store for the model's keys, and the lookups of rounds and releases |
| `ServedModel` | A context, with an HTTP worker's version watch, status reader, report cache and refusal recorder |
| `ModelTasks` | The control process's stages, coordinator, archive indexing and model cache |
| `StorageTasks` | Garbage collection, repair, verification and the eviction of uploads |

Routes call `get_served_model` or `get_model_context`, and nothing else selects a model. No behaviour changed.
Subclassing `Node` would have been a smaller change, but would not show which side of the split a use is on.

## What is still process-wide

- `ModelContext.metadata` is the node's own store, and all keys are global. Admissions, downloads, the status, the member
  list and audited actions use global keys in the same read or transaction as the model's, so a per-model store must map
  keys by prefix.
- `server/workers.py` sizes the worker pools for one schema, and restarts every worker and the control plane when it
  changes. Compute workers hold one schema, and their queue is FIFO.
- The peer handshake and `IdentityMonitor` compare one schema version. Peer routes and stage messages name no model.
- `ServerHealth` has one set of round ages, failed attempts and running stages. The election runs one coordinator, whose
  end clears all task failures.
- `Node.reserved_bytes`, the ingest slots and the thresholds of a full disk derive from one schema.
- `Scratch` has one model cache and one job directory, and `ModelTasks` evicts every file that its model does not serve.
  The archive index has one path.
- `StorageTasks` asks one `ModelTasks` whether a stage runs and whether fetched tiles are in use.
- Backups and moves use `Node`. Partial uploads and request slots belong to a member, whatever the model.
