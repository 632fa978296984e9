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

The price is that a worker which first runs long after a departure preserves a later release. Targets are dropped when a similar member attends,
so a member that left early cannot hold a group to an early release.

## False inputs

`benchmarks/absence_attacks.py`, four seeds. Cells are the absent group's loss, which is 3.6 with six honest absent members. Present members stay within 0.7.

| Six attackers of 40 | Members' outputs | Worker's outputs, median clipping | Unit gradients | **Each member's Polyak step** |
|---|---|---|---|---|
| Copy the group's inputs | 51.6 | 3.9 | | |
| The same, and leave in round 25 | | 3.1 | 2.8 | 2.8 |
| Inputs near the majority's | | 5.2 | 4.6 | 5.9 |
| Inputs times 1,000 | | **16.7** | 4.4 | 3.4 |

One attacker's trigger was predicted as its class for 99.8% of the rows before, and for 32% now, against 27% without an attack.

**A wrong guess:** that true outputs would suffice. Extreme inputs have steep gradients, and as the majority of the selected members they set the median
at which gradients were clipped. A member's own Polyak step is short for such inputs, and only the longest few are limited.
