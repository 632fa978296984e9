# Stand-in updates on a running cluster

[The recommended design](long-absence-designs.md#recommendation) needs a process that can run the model, and members' inputs. The servers had
neither. The goal was that both need no set-up, that no round waits, and that no member can make a server run code. Only the chosen options were
built, so the others have reasons and no measurements. Members then still sent the outputs, which [the worker now computes](stand-in-targets.md).

## Who runs the model

| Option | Outcome |
|---|---|
| Live members | Rejected: they would read other members' quantiles. |
| Only a worker that the operator starts with the model's class | Kept for models that cannot be exported, and for GPUs. By itself, the protection would be off in any deployment whose operator skipped a page. |
| The archive of `torch.export.save` | Rejected. In PyTorch 2.13, loading it calls `pickle.loads`, `torch.load(weights_only=False)` and `sympy.sympify`. A downloaded safetensors file could then run code on the servers. |
| **The exported graph as JSON, run by a loop over its ATen operators** | Chosen. It takes 2,736 bytes for the 40-layer model. The export is checked against the module's outputs. |

The graph has a fixed batch of 128 rows, so it has no symbolic sizes. It is in the header of every version, like the list of tied tensors.
Provisioning, backups, moves, exports and model replacement therefore needed no new state.

The worker has a normal priority and half of the cores. With a niceness of 10, it would get a tenth of a busy server's share, and deliver old rows. It [has since yielded](stand-in-speed.md#priority) to the rounds.

## Where the row is stored

One key with the newest row would let a worker replace a row that a round is reading. The collection of that row would then fail the attempt.
Each base version has its own key instead, and only a publication or a revocation deletes one.

The selection of members runs in the worker, and its result is a recorded input of the round. The coordinator thus parses no reference.

**A wrong guess:** that a reference should be dropped once its release's version is no ancestor of the latest. The regression guard can discard
that version and leave the release deployed, and would then have removed the protection of members that cannot send another. Only a rollback drops references.

## Sampling a member's inputs

| Option | Outcome |
|---|---|
| The rows of `evaluate` | Rejected: small members have too few, and they are held out. |
| A global forward hook | Rejected: it runs for every module of the process, and PyTorch warns of it under `torch.compile`. |
| Replacing `_compiled_call_impl` on every module | Rejected: the replicas of `DataParallel` would call the original module. It is wrapped only where `Module.compile` has set it, since a hook would be traced there and see no values. |
| **A forward pre-hook during the training** | Chosen. Its copy in a pickle or a deep copy is a built-in function without effect. `torch.jit.script` of the module inside the loop's body is expected to fail while it is installed. |

The sample is the 1,000 distinct rows with the lowest hashes. It uses no random number generator, and a row that several epochs repeat does not
pass for a value that several rows share.

## Cost

`benchmarks/stand_in_worker.py --threads 1 --overdue 20`, with the 100 MB model, 500 inputs and 600 references, once, at a load average of 120 on 32 AMD EPYC cores:

| Step | CPU seconds | Bytes |
|---|---|---|
| A member's reference | 2.0 | 48,632 |
| A worker's task for 20 members | 14.8 | 13,396,396 |

Extrapolated, 60 members take 45 s of CPU, and 500 take 6 minutes. A reference costs one metadata read and two transactions, at most once in 8 versions.
A publication makes one more read while any member is overdue. Rounds with references were not timed at the reference load.

## Servers against one process

The documented replay, with the downloaded stand-in updates, reproduced a step of three servers within 1e-7 of its norm. Without them, it deviated by 3%.

Whole runs differ, because the servers decide candidates in the background, and release other versions. In one process, a `release_interval` of 9 or 11
moves the short task's lowest score by up to 3.4 points. The coordinator of three servers is killed halfway through each absence.
Cells are the worst 10% at its lowest point / the present members' mean.

| Task | Servers | `FairAggregator` | Without references |
|---|---|---|---|
| `test_absence_on_cluster.py`: 45 rounds away under fast drift, seed 13001 | 78.8 / 87.0 | 80.4 / 86.2 | 49.4 / 87.1 |
| The same, when members became overdue after 10 rounds instead of 4 | 78.8 / 87.4, and 79.0 / 87.1 | 74.0 / 86.6 | 49.4 / 87.1 |
| The first task with seed 13003 | 64.8 / 88.0 | 63.0 / 86.0 | 50.6 / 87.3 |
| `benchmarks/fairness_cluster.py --task drift-150-adamw --seeds 13000` | 75.8 / 90.0 | 76.6 / 90.4 | 58.2 / 90.8 |

In the last, the absent group lost 4.1 points on the servers, 2.8 in one process and 28.4 without references. Each cell is one run, unless it lists two.
The benchmark's members wait for each stand-in, as a round of ten minutes would, so it never uses a late one.
