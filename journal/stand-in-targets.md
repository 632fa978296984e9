# Who computes the outputs that a stand-in preserves

**Decision: the worker, from the release that is current when a member first needs a stand-in.** Members send only quantiles.

Figures are points on the release, in one process, paired on seeds from 15000 against commit ab37aa8. ± is a standard error.

## Problem

Members sent the release's outputs themselves, and nobody could check them. Six false references of 40 took an absent group from a loss of 3.6 to 51.6,
and one member could plant a behaviour without attending. Running the release also kept Flower clients from sending a reference.

| Option | Outcome |
|---|---|
| Robust statistics over the references | Not built. Absent members are few, so attackers are easily most of them, and a lone member on its own inputs has nobody to be compared with. |
| The worker verifies the outputs | Not built. The servers keep only the current release, and members send just before it is replaced. Each unverified reference would pin a model, and GPUs would need a tolerance. |
| **The worker computes and stores them** | Chosen. It deleted the member's forward pass, and its protocol between the ranks. |

The price is that a worker which first runs long after a departure preserves a later release. Targets are dropped when similar members attend,
so a member that left early cannot hold a group to an early release.

## False inputs

`benchmarks/absence_attacks.py`, four seeds. Cells are the absent group's loss, which is 3.6 before and 3.2 now with six honest absent members. Present members stay within 0.8.
The last column is the product, and the two before it had 1,024 rows.

| Six attackers of 40 | Members' outputs | Worker's outputs, median clipping | Unit gradients | **Each member's Polyak step** |
|---|---|---|---|---|
| Copy the group's inputs | 51.6 | 3.9 | | 3.5 |
| The same, and leave in round 25 | | 3.1 | 2.8 | 2.2 |
| Inputs near the majority's | | 5.2 | 4.6 | 5.3 |
| Inputs times 1,000 | | **16.7** | 4.4 | 3.8 |

One attacker's trigger was predicted as its class for 99.8% of the rows before, and for 32% now, against 27% without an attack.

**A wrong guess:** that true outputs would suffice. Extreme inputs have steep gradients, and as the majority of the selected members they set the median
at which gradients were clipped. A member's own Polyak step is short for such inputs, and only the longest few are limited.

## Honest members

The product against ab37aa8. The worst 10% are at their lowest point, or at the end in the last four rows. These seeds also chose among the options.

| Task | Seeds | Worst 10% | Absent group's loss | Present members, or all |
|---|---|---|---|---|
| `drift-150-adamw` | 8 | +0.3 ± 0.4 | -0.3 ± 0.3 | 0.0 |
| `varied-drift-150` | 4 | +0.3 ± 0.3 | 0.0 ± 0.2 | +0.1 |
| `outages-drift-430` | 8 | -0.1 ± 0.9 | +0.6 ± 1.3 | 0.0 |
| `pattern-430` | 4 | +1.3 ± 0.4 | -1.2 ± 0.5 | 0.0 |
| `long-absence`, 200 rounds | 12 | +0.6 ± 0.5 | | +0.1 |
| `multiclass` | 4 | +0.9 ± 0.4 | | 0.0 |
| `fraud` | 4 | -0.7 ± 0.7 | | 0.0 |
| `drift-shift` | 12 | -0.1 ± 0.5 | | 0.0 |

The held-out absence tasks were not run again. **A wrong guess:** that 1,024 rows would do. `outages-drift-430` then lost 1.8 ± 1.0 more than ab37aa8, against 0.1 ± 0.3 with 2,048.

### Growing confidence

With the worker's targets, `test_release_keeps_the_worst_decile_while_groups_are_absent` failed: a fall of 5.0 points against its limit of 4, and 0.1 before.
On its seed, a group leaves in round 28. Its targets now come from the second release, where it scores 77, instead of the first, where it scored 80.
On 12 other seeds, the mean fall was 1.0 both before and after, and it exceeded 4 on two of them in both. These were tried on the test's seed:

| Change | Fall | Kept |
|---|---|---|
| Twice the stand-in's priority | 1.0 | No. It exceeds the bound on one member's influence. |
| The clipped part of its length as priority, within that bound | 4.4 | No |
| The targets' logits scaled to the model's | 5.2 | No |
| No divergence on rows whose predicted class has gained probability | 2.8 | No. A rare class's scores under 0.5 would be free to fall. |
| **That, only where the class is likelier than in the mean row** | 2.9 | At first |

**The last was chosen because it makes that test pass on its one seed. No other seed supports it.** A review ran the test's 400 rounds on the unused seeds
23000 to 23011, with and without the rule, at commit f5af1761. It changed the fall by +0.03 ± 0.04 points, from a mean of 1.04, and the final worst 10% by -0.07 ± 0.07.
It never reduced a fall by more than 0.12. Commit 2e1e9df9 therefore removed the rule.

The test now bounds the mean fall on seeds 9009 to 9012 by 3 points. The seeds and the bound were fixed before the last three seeds ran.
The falls are 5.0, 0.8, 0.0 and 0.0, with a mean of 1.4. Without references, they are 16.1, 4.3, 0.2 and 1.9, with a mean of 5.6, and the test fails.

At commit 50ab2be3, the mean fall on the 30 seeds 23000 to 23011 and 14010 to 14027 is 1.3 points. It exceeds 4 on two: 8.7 on 14018, and 6.7 on 14026.
The limit of 4 for each run remains as an expected failure, on those two and on 9009. Seed 9009 alone would make it depend on the CPU: with OpenBLAS's
Haswell, SkylakeX, Nehalem and Sandybridge kernels, it falls by 5.0, 5.2, 5.0 and 2.9. The other two vary by under 0.2.

## Labels that change for everybody

Not solved. In `drift-shift`, the stand-in costs the worst 10% 3.1 ± 1.6 points on 12 seeds: it holds an absent group near 50%, where the group would otherwise reach about 58%.
In `abrupt-60`, the present members' labels change as abruptly, and the absent group's stay. Nothing that the present members send depends on which of the two has happened,
so neither their losses nor their references can decide it. The same holds for `shared-pattern` and `pattern`.

| Rule | `drift-shift`: worst 10% | `abrupt-60`: absent group's loss |
|---|---|---|
| Drop all targets when the release rule confirms a shift | +3.3 ± 1.0 (8 seeds) | 35.1 instead of 7.4 (3 seeds) |
| Compute no new targets during a shift | +0.2 ± 0.3 (12 seeds) | |
| No stand-in for a member whose last loss is above its first, and twice its lowest | -0.2 ± 0.2 (12 seeds) | |

None was kept. The first pays only if nine of ten such changes reach the absent members, and it takes them from one poor score to another.

## Left open

- A member that leaves before it has compared a candidate with a release has no reference. In one of 12 runs of `long-absence`, such a group lost 9 points.
  Sending references with the first update took the mean fall down by 0.7 ± 0.7 on 8 seeds.
- The demo sends no references. Its model is not a PyTorch module, so no worker could run it.

## Cost

`benchmarks/stand_in_worker.py --threads 1`, with the 100 MB model, 600 references and 60 represented members, once, at a load average near 90 on 32 cores:

| Step | CPU seconds |
|---|---|
| A member's reference, of 32,136 bytes | 0.1, instead of 2.0 |
| Reading the references, and the selection | 0.2 |
| The targets, once per absence | 109 |
| The stand-in update, in each round | 45 |

No round waits for these. Rounds with references were not timed at the reference load.
