"""The benchmarks' `tiny-16x`: a small network and 40 members that attend every round."""

from dataclasses import replace

from layerfair.simulation import SCENARIOS, build_federation, run_simulation
from layerfair.simulation.attacks import Attack
from layerfair.simulation.attendance import Attendance


def simulate_tiny_scenario(seed, **attack_fields):
    """Run 60 rounds. One member has 16 times the rows, and is honest without `attack_fields`."""
    demo = SCENARIOS["demo"]
    data = replace(
        demo.data,
        majority_count=32,
        group_sizes=(8,),
        feature_count=6,
        class_count=3,
        largest_row_share=0.13,
        validation_row_count=200,
        row_scales=(16,),
    )
    honest = Attack(source="own", scale=1, loss_scale=1, member_count=1)
    scenario = replace(
        demo,
        data=data,
        attendance=Attendance(always_present_count=40),
        width=4,
        block_count=0,
        local_step_count=None,
        learning_rate=0.05,
        attack=replace(honest, **attack_fields),
    )
    return run_simulation(build_federation(scenario, seed), "fair", 60)
