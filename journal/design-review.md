# Design review

## Problem

The packages were written in parallel, so the likely defects were logic written twice and
assumptions that one package makes of another. A model that had written none of the code reviewed
it. No person did.

## Method

- Read in full for correctness: `metadata`, `peers`, `storage`, `compute`, `rounds`,
  `administration`, `tensors`, the client, ingest, and the supervisor with its rejoin and disk
  check. Read in part: `aggregation`, `cli`, `verification`, `benchmarks` and about a third of the
  tests. `simulation` and the dashboard's JavaScript were only searched.
- A clone detector reported 55 pairs, nearly all of them import lists, dataclass fields and
  command options. It found one of the duplicates below, the directory sync. Searching for the
  underlying calls (`fsync`, `sched_getaffinity`, `memmap`) and for repeated function names found
  the rest.
- vulture found one unused constant. Every dependency is imported. No `assert` validates input.
- 244 tests ran on 3 cores of a 32-core machine whose load average was 110 to 190. Two failed; see
  Tests. The slowest took 104 s.

## Bugs

All were found by reading. The first two were each opened by a speed optimization that made an
operation concurrent or repeatable, while the code below it still assumed one writer.

| Bug | Evidence | Fix |
|---|---|---|
| After a server failed, up to six batches of one upload waited for a slot, and each appended to the spool from its own thread. Bytes could be lost or reordered, and a resumed upload would have been acknowledged with wrong values. | `tests/server/test_spool.py`: six overlapping appends kept 1,000 of 6,000 bytes. Not reproduced on a cluster. | A lock around the append. |
| Late duplicates of a shard's first and last request sealed a file with holes over the acknowledged shard. | Reproduced on `ShardStore`. Its author found and fixed it at the same time. | Sealing links, and replaces only a damaged shard. |
| `init` and `backup restore` synced only the keys. A power loss soon afterwards could empty the configuration and the credentials. | Not reproduced. | `stage_deployment` syncs every file before the rename. |
| `cluster replace` rewrote every credential without a sync. | Not reproduced. | An unchanged file is skipped, and a changed one is synced. |
| A restore ignored the version in the saved roster, so a low estimate could reuse version numbers. | Not reproduced. | That version is a lower bound. |
| A coordinator task that ended by a stray cancellation kept renewing its lease, which stops the rounds for ever. | No trigger is known. `tests/coordinator/test_election.py` injects one. | The election starts a new term. |
| Sealing cleared a damage mark that appeared while it kept the existing shard. | Not reproduced. The next scrub would have marked it again. | Only a replacement clears the mark. |

No bug was found in the metadata stores, the round transitions, admission, archiving, garbage
collection, backup holds or the rejoin protocol.

## Logic that was written more than once

| Logic | Copies | Now |
|---|---|---|
| Atomic file replacement | 3 | `files.stage_file` |
| Directory sync | 2 | `files.sync_path` |
| Counting usable CPUs | 4 | `cpus.count_usable_cpus` |
| Memory-mapping a safetensors file | 3 | `tensors.model_file.map_weights` |
| Comparing CA certificates | 3 | `kit.is_same_certificate` |
| Staging a deployment, and linking or copying a file | 2 each | `cluster.provisioning` |
| Reading a checkpoint; reading setting overrides; encoding an object record | 2 each | `rounds.context`, `rounds.records`, `storage.catalog` |
| Waiting for local servers; opening a listener; the `--server` option | 2 each | `cluster.local`, `cluster.ports`, `cli.provisioning_options` |
| Reading metadata in tests | 2 | `support.metadata_cluster.read_metadata` |

## Structure and names

- Precomputation left `coordinator.py`, and the disk reserve left the worker pool. The 84-line
  `publish_closed_round` became named steps.
- Functions that looked like queries but changed state were split or renamed: the rejoin's stall
  detector, `has_response`, `get_age`, and `get_remaining_seconds` where only its exception mattered.
- Two metadata keys were defined outside `keys.py`. A backup excluded one of them only because its
  name starts with "intent".
- Vague and figurative names were replaced, such as `take_part`, `duties` and `silent_servers`.

## Tests

- `test_a_stalled_upload_stays_on_a_server_that_is_ready` failed 2 of 10 runs under load. A slow
  download leaves a probe's idle connection in the pool. The test stalled that one too, so the
  client rightly failed over. Forcing a second idle connection gave the same failure. The test now
  stalls only the upload's connection, with the same assertions and timeout, and passed 12 of 12.
- `test_file_that_changes_between_two_passes_is_not_acknowledged` changed the file after killing a
  server, when the second pass may already have begun. Its author had reordered the steps by then.
- Hedging, exclusions, the election and file staging had no tests of their own, and now do.

## Left as it is

| Finding | Reason |
|---|---|
| Fragment reads are not hedged, so a server with heartbeats and a stalled disk can delay a read by its 30 s timeout. | It costs time only, and a change needs measurements under load. |
| Late duplicates can still replace a shard that is marked damaged at that moment. | The shard is already damaged, and a read or a scrub marks it again. |
| A member that reuses an upload ID for other bytes can resume over the old file. | The API forbids that, and the client draws a random ID for each call. |
| A lost checkpoint or base model stops the rounds. | It takes damage on more than a minority of servers. A backup is the remedy. |
| The client and the server each have the rule for update IDs. | It is three conditions, and the server must check them whatever the client does. |
| Polling loops in the demo, the checker, the benchmarks and the tests; `N // 2 + 1` in several modules. | Each has its own error or is one expression, and the checker shares no code on purpose. |
| `model export` and new kit files use their own temporary names. | `stage_file` has a fixed name and syncs each file, which suits neither concurrent exports nor 600 kits. |
| `LocalServer.is_running` kills the rest of a process group whose leader has exited. | The group's ID may be reused afterwards. Its docstring says so. |
| `config.py` and `fair_aggregator.py` exceed 300 lines by under 10%, and `records.py` has both the records and their readers. | A split would separate parts that change together. |
| `benchmarks/fairness.py` keys its cache by the source of `aggregation` only. | A wider key discards five core-hours on every edit. Delete the cache after changing a scenario. |
| `simulation.scenarios.HELD_OUT_SCENARIOS` is unused. | It records which scenarios were kept out of tuning. |
