"""Whole-model quantities of a round's rows, shared by the policies."""

from dataclasses import dataclass

import numpy as np

from layerfair.aggregation.geometry import compute_cosines, compute_norms
from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.aggregation.policies.losses import LossScale
from layerfair.aggregation.ranks import compute_outlier_limit, compute_relaxed_limit
from layerfair.aggregation.records import BoolArray, FloatArray, MemberLoss, RoundPlan

_UNIT_LOSS = MemberLoss(1.0, 1.0, 0)


@dataclass(frozen=True)
class RowSummary:
    """Each sequence has one entry per row of the plan."""

    norms: FloatArray
    cosines: SymmetricMatrix
    # On the scale of `LossScale.to_positive`. A member that measured none has the median one's.
    losses: list[MemberLoss]
    is_update: BoolArray
    is_absent: BoolArray
    is_stand_in: BoolArray
    is_direction: BoolArray
    # Versions between the row's base version and the latest.
    ages: FloatArray
    # The length of the last step, or 0 if the plan has no direction.
    step_length: float
    outlier_limit: int
    # At most `outlier_limit`, and under a third of the live updates.
    max_relaxed_count: int
    # (live row index, stored row index) of each probe.
    probe_pairs: list[tuple[int, int]]


def summarize_rows(plan: RoundPlan, gram: SymmetricMatrix) -> RowSummary:
    state = plan.state
    live_indices = {update.member_id: index for index, update in enumerate(plan.updates)}
    scale = LossScale.from_losses(state.losses)
    positive_losses = {
        member_id: MemberLoss(
            scale.to_positive(loss.latest),
            scale.to_positive(loss.smoothed),
            loss.version,
            scale.to_positive(loss.first),
            scale.to_positive(loss.lowest),
            scale.to_positive(loss.highest),
            scale.to_positive(loss.previous),
            first_version=loss.first_version,
        )
        for member_id, loss in sorted(state.losses.items())
    }
    known_losses = sorted(positive_losses.values(), key=lambda loss: loss.latest) or [_UNIT_LOSS]
    median_loss = known_losses[len(known_losses) // 2]
    losses, base_versions = [], []
    for row in plan.rows:
        if row.member_id is None:
            losses.append(median_loss)
            stand_in = plan.stand_in if row.kind == "stand_in" else None
            base_versions.append(stand_in.base_version if stand_in else state.version)
            continue
        losses.append(positive_losses.get(row.member_id, median_loss))
        if row.kind == "live":
            base_versions.append(plan.updates[live_indices[row.member_id]].base_version)
        else:
            base_versions.append(state.history.updates[row.member_id].base_version)
    norms = compute_norms(gram.diagonal(), size=1)
    is_direction = np.array([row.kind == "direction" for row in plan.rows])
    return RowSummary(
        norms=norms,
        cosines=compute_cosines(gram, norms),
        losses=losses,
        is_update=np.array([row.kind == "live" for row in plan.rows]),
        is_absent=np.array(
            [row.kind == "stored" and row.member_id not in live_indices for row in plan.rows]
        ),
        is_stand_in=np.array([row.kind == "stand_in" for row in plan.rows]),
        is_direction=is_direction,
        ages=state.version - np.array(base_versions, np.float64),
        step_length=state.step.applied_size * float(norms @ is_direction) if state.step else 0.0,
        outlier_limit=compute_outlier_limit(len(state.losses)),
        max_relaxed_count=compute_relaxed_limit(len(state.losses), len(plan.updates)),
        probe_pairs=[
            (live_indices[row.member_id], index)
            for index, row in enumerate(plan.rows)
            if row.kind == "stored" and row.member_id in live_indices
        ],
    )
