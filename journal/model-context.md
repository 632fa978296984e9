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

[Several models](several-models.md) builds on this.
