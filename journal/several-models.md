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
That load inflates the times alone too, so the ratios of times are weak evidence.

| Measure | Goal | Three alternating runs |
|---|---|---|
| Close to download of 20,000 values, p99 of 50 rounds: alone, and beside 25 million values with 6 members | 2x | 0.78 and 0.90 s, 0.63 and 0.93 s, 0.77 and 0.55 s |
| The same, median | | 0.36 and 0.48 s, 0.44 and 0.50 s, 0.28 and 0.37 s |
| CPU of three models together, against one after another | 1.2x | 0.89x, 0.96x, 0.82x |
| CPU of ten idle models, against one, over 40 s | 1.5x | 1.27x, 1.28x, 1.52x |
| The same at load 35, after one report copy per heartbeat and a 5 s poll of named indexes (not measured apart) | 1.5x | 1.26x, 1.23x, 1.39x |

The runs one after another last longer, and so include more of the servers' idle cost of about 0.13 cores. An earlier series of 16 s gave
1.34x, 1.18x and 1.61x for the idle models. One earlier run beside 10 million values gave a p99 of 0.70 and 1.13 s.

### Beside the reference load

`--parts reference --servers 5` at 50ab2be3, on an otherwise idle VM of 32 cores and one disk, which all 600 members shared with the servers.
Versions 1 and 2 of the large model matched the float64 computation in each run. A timeout ended the verification of version 3.

| Run | Alone: median, p99 (s) | Beside: median, p99 (s) | Ratio of p99 | Small rounds beside | Large model's close to publication (s) |
|---|---|---|---|---|---|
| 1 | 0.274, 0.339 | 0.676, 9.79 | 29 | 18 | 3.0-4.5 |
| 2 | 0.283, 0.352 | 0.610, 3.33 | 9.4 | 15 | 3.1-4.8 |
| 3 | 0.290, 0.342 | 0.662, 2.23 | 6.5 | 16 | 3.1-4.7 |

The goal of 2 is missed. With so few rounds, the p99 is about the maximum. Its cause was not profiled: the members saturate the cores, and
that disk [stalls for seconds](acknowledgement-stalls.md) during the uploads. The [small model's uploads came last](bugs/small-model-uploads-starve.md),
which the time from close to download does not include. These runs of 7927428b have the fix of that order, and all nine versions of the large model were verified:

| Run | Alone: median, p99 (s) | Beside: median, p99 (s) | Ratio of p99 | Small rounds beside | Large model's close to publication (s) |
|---|---|---|---|---|---|
| 1 | 0.293, 0.430 | 1.274, 3.38 | 7.9 | 17 | 3.2-5.9 |
| 2 | 0.289, 0.361 | 1.020, 3.65 | 10 | 14 | 3.0-4.5 |
| 3 | 0.291, 0.363 | 0.787, 7.82 | 22 | 14 | 3.2-4.3 |

Wrong guess: that the order explained the low number of rounds. With the fix, no more rounds finish, and the median is higher. The two series did not alternate, and the host
was busier in the second: the vCPUs waited 406, 251 and 153 s for it, against 67, 15 and 114 s.

Wrong guess: that a large model with 6 members could stand in for the reference load. It never queues an upload.

## Checking PyTorch members

The checker rebuilt each update from a seed, so a model with real members could only be required to keep committing.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Recording | A subclass of `Client` inside the unchanged loop of `iterate_rounds`. The history stores each update file. | A TLS proxy for each server would add a hop that the partitions do not cut. |
| Momentum for the replay | A raw HTTP session of each member downloads the steps, and reads receipts and reports. | `Client` does not expose the step files. |
| Stalls | Only the loops' own downloads and acknowledgements count. | The raw sessions would hide a loop that waits for a failed server. |
| Other models | Each member sends its updates to the other models too, and requests their receipts there. No response may contain another model's digest or update ID. | |

The three models have other shapes, so a foreign update is easy to refuse. `tests/models/test_named_models.py` covers equal weights.
The first run failed `P5.accuracy` 201 times, by a gap in the checker: no synthetic member sends a confusion matrix, whose balanced accuracy a round lists among the metrics.
`tests/faults/test_torch_models.py` alters a passing record in 12 ways, and each fails.

### Campaigns

`--servers 5 --hold-seconds 20 --torch-models 1000 30000 1000000`, with three members on each of those models, beside the synthetic members of `default`.
The machine was shared, and the campaign was confined to the cores in the table.

| Commit | Seed | Cores | Faults | Rounds replayed: 1,000, 30,000 and 1,000,000 parameters | Violations | Faults with a stall over 15 s | Longest stall: `default`, named |
|---|---|---|---|---|---|---|---|
| bb1b2a1e | 3701 | 5 | 23 | 138, 145, 136 | 0 | 7 | 27.7 s, 24.3 s |
| e861090f | 3702 | 11 | 5, of kinds that had stalled | 56, 53, 48 | 0 | 0 | 9.7 s, 12.9 s |
| 9813c77a | 3703 | 11 | 37, each of another kind | 303, 301, 289 | 0 | 2 | 17.4 s, 15.7 s |

In the last one, the checker covered 82,700 requests. No model showed another's data. Of 1,053 updates that were sent to another model, 1,037 were refused and 16
timed out. The mean accuracies rose from 45-60% to 87-88%. It failed the stall limit, and was not repeated:

| Fault | Stall | Cause |
|---|---|---|
| `empty_disk_then_kill` | 17.4 s, `default` | The synthetic members' losing candidates restored a release during the fault. Two rounds therefore applied no update, and each round took 5 to 7 s. |
| `lost_write_empty_disk` | 15.3 and 15.7 s, the two smaller models | `default` closed its first round 8.4 s after the majority's return, and published after 10.3 s. These two published 4.6 s later, in attempts of 3.3 s. The start of their workers on demand may explain a part, which was not checked. |

The sampled cores were almost never idle in any of the three, partly because of other jobs, and rounds took several seconds. Whether idle cores keep the limit was not tested.

Flower members trained two named models on three servers in one manual run. Each model got a stand-in for an absent member, one from the servers and one from
`layerfair worker --model-name`.
