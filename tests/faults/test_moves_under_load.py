"""Moves under the history checker's workload, with kills at random times."""

import os
import random
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest
from support.cluster import start_cluster
from support.injection import check_directory
from support.moves import finish_move, prepare_move

from layerfair.verification import Workload


def interrupt_move(generator, servers, target):
    """Kill a server once the command has reported a step, and soon afterwards the command."""
    command = [sys.executable, "-m", "layerfair.cli", "move", "finish", target.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        step = process.stdout.readline()
        if step.startswith("Copying") and generator.random() < 0.6:
            step = process.stdout.readline()
        (server := generator.choice(servers)).kill()
        server.start()
        with suppress(subprocess.TimeoutExpired):
            assert process.wait(generator.uniform(0, 0.3)) == 0
        process.kill()
    print(f"killed {server.config.directory} after: {step}", end="")


@pytest.mark.parametrize("seed", range(int(os.environ.get("LAYERFAIR_MOVE_SEED_COUNT", "1"))))
def test_promises_hold_from_one_server_to_three_to_five(tmp_path, seed):
    """The first server keeps forwarding, since the raw HTTP members know only its address."""
    generator = random.Random(seed)
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(tmp_path / "1", member_count=6))
        with Workload(source.member_kits.values(), tmp_path / "history", seed) as workload:
            for server_count in (3, 5):
                target = prepare_move(stack, source, tmp_path / str(server_count), server_count)
                workload.wait_for_rounds(3)
                for cluster in (source, target) * 2:
                    interrupt_move(generator, cluster.servers, target)
                finish_move(target)
                workload.wait_for_rounds(3)
                source = target
    result = check_directory(tmp_path / "history")
    print(f"{workload.acknowledgement_count} acknowledgements")
    assert not result.violations
