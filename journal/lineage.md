# One lineage, and one release lifecycle

## Problem

A review of release 0.4.0 counted 34 files that used rollback state, and 25 recorded bugs that named rollbacks or discarded versions.
The published record had four fields for it, and the aggregator a fifth. `FairAggregator` also had its own copy of the rules for releases,
and the copy differed from the servers'.

## Decisions

**`Lineage`** (`protocol/lineage.py`) lists (version, restored version, cause). Ancestors, discarded ranges, the first version of the model
and the status's fields are derived from it. Older records are converted when they are decoded, so backups need no separate step.

- `is_discarded` is not the opposite of `is_ancestor`. A rollback that undoes another makes versions ancestors again, but their stored
  updates are gone, and late updates of them stay rejected. Making the two complementary would have changed replays.
- The aggregator keeps its own `Lineage`, because the restore of a backup shifts its numbers to keep every age.
- Releases before 0.5 did not record whether a backup caused an entry, so a converted entry can have the cause "unknown".
- `Commitment.lineage_version` and a release's origin stay stored. They are parts of final reports.

**`advance_releases`** (`aggregation/release_lifecycle.py`) applies decisions, releases and rollbacks for both. It takes two records, because
every download reads the small one, and only decisions read the one that grows with the members.

Sharing it showed four differences. `FairAggregator` now does what the servers do:

| | `FairAggregator` in 0.4.0 | Servers |
|---|---|---|
| A stall counts from | The opening of the last decided candidate | Its decision |
| Before any decision, from | The first version | The first candidate |
| The release of a rollback | Does not restart the count | Restarts it |
| While a restore of the release is pending | A candidate can open, and its decision drops the request | None opens |

The inputs still differ. `FairAggregator` receives evaluations at once, so it adds two to a candidate's age. It counts active members
from the latest version instead of the candidate's opening, and can open a candidate in the round of a rollback.

**`AggregatorState`** has a guard, a norm and a history record (state format 5), and `check_latest_version` is split into
a measurement, a classification of the rise, and its effects.

## Check

Each refactoring was compared with its parent on 30 seeded `FairAggregator` runs of 140 rounds, with 158 rollbacks, over 270 restores by the
guard, 13 or 14 restores of a release, stalls and reloads. The hashes of all weights, rejections, candidates and decisions were equal. The `Lineage` and
the split of the state were checked together. With the four differences removed, these runs had 445 stalled rounds instead of 493.
