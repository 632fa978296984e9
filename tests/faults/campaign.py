"""Injects a seeded schedule of faults into a real cluster under load, and checks the history.

    PYTHONPATH=tests python -m faults.campaign --servers 5 --faults 100 --seed 1 --directory D

`python -m faults.summary D...` combines the results of several campaigns.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import time
import traceback
from dataclasses import asdict
from functools import partial
from pathlib import Path

import pytest
from faults import namespaces
from faults.diagnosis import print_diagnosis, print_diagnosis_on_error
from faults.model_checks import check_models, list_stalls, load_histories
from faults.named_models import train_named_models
from faults.scenarios import PROGRESS_TIMEOUT_SECONDS, Trial, list_scenarios
from faults.silent_faults import DNS_SCENARIOS, QUOTA_BYTES, QUOTA_KIND
from faults.summary import RESULT_FILE_NAME, format_summary
from faults.testbed import assert_compact_rounds, get_name, start_testbed
from faults.topology_scenarios import MAX_WAIT_SECONDS, TOPOLOGY_SCENARIOS
from faults.training_members import TrainingWorkload
from support.injection import Injector
from support.sketches import force_sketches

from layerfair.verification import Fault, check_history, load_history


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new output directory")
    parser.add_argument("--servers", type=int, default=3, choices=range(3, 16, 2))
    parser.add_argument("--faults", type=int, help="default: one of each kind")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--kinds", nargs="+", help="default: all that this machine supports")
    parser.add_argument("--parameters", type=int, default=20_000, help="the size of the model")
    parser.add_argument("--models", type=int, nargs="+", default=[], help="sizes of further models")
    parser.add_argument(
        "--torch-models", type=int, nargs="+", default=[], help="the same, with PyTorch members"
    )
    parser.add_argument("--seconds", type=float, help="start no fault after this time")
    parser.add_argument("--hold-seconds", type=float, default=30, help="for each topology")
    parser.add_argument("--sketched", action="store_true", help="as with hundreds of members")
    parser.add_argument("--merged", action="store_true", help="metadata, as with many members")
    parser.add_argument(
        "--stand-ins", action="store_true", help="with an absent member and a worker"
    )
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def draw_schedule(kinds, fault_count, seed):
    """Return shuffled repetitions of `kinds`, so that all are equally frequent."""
    generator = random.Random(seed)
    schedule = []
    while len(schedule) < fault_count:
        schedule += generator.sample(kinds, len(kinds))
    return schedule[:fault_count]


def run_trial(kind, scenario, trial):
    """Inject one fault, and wait until every server is healthy and rounds go on."""
    writer = trial.workload.writer
    start = writer.get_time()
    try:
        scenario(trial)
        exited = [server for server in trial.testbed.servers if not server.is_running()]
        assert not exited, exited[0].describe_failure("exited by itself")
        trial.testbed.wait_until_healthy()
        trial.workload.wait_for_rounds(1, PROGRESS_TIMEOUT_SECONDS)
    finally:
        failed_urls = tuple(server.url for server in trial.failed_servers)
        isolated_urls = tuple(server.url for server in trial.isolated_servers)
        end = writer.get_time()
        intervals = (trial.isolation_interval, trial.outage_interval)
        writer.write_fault(Fault(kind, start, end, failed_urls, isolated_urls, *intervals))
        names = [get_name(server) for server in trial.failed_servers]
        started_at = time.strftime("%H:%M:%S", time.gmtime(start))
        print(f"{started_at} {kind} {names} {end - start:.1f} s", *trial.notes, *trial.stalls)


def inject_schedule(arguments, testbed, workload, models):
    """Return the completed trials, and the descriptions of stalls and errors."""
    scenarios = list_scenarios(arguments.in_namespaces)
    kinds = arguments.kinds or sorted(scenarios)
    deadline = time.monotonic() + (arguments.seconds or float("inf"))
    trials, failures = [], []
    workload.wait_for_rounds(3)
    if arguments.stand_ins:
        workload.wait_for_stand_in()
    for index, kind in enumerate(
        draw_schedule(kinds, arguments.faults or len(kinds), arguments.seed)
    ):
        if time.monotonic() > deadline:
            break
        generator = random.Random(f"{arguments.seed} {index}")
        trial = Trial(testbed, workload, generator, arguments.hold_seconds)
        try:
            with print_diagnosis_on_error(testbed):
                run_trial(kind, scenarios[kind], trial)
                models.wait_for_rounds()
                if arguments.stand_ins:
                    workload.wait_for_stand_in()
        except Exception:
            # The cluster's state is unknown, so another fault could exceed a minority.
            failures.append(f"fault {index} ({kind}): {traceback.format_exc()}")
            print(failures[-1])
            break
        finally:
            failures += [f"fault {index} ({kind}): {stall}" for stall in trial.stalls]
        trials.append(trial)
    return trials, failures


def run_campaign(arguments):
    directory = arguments.directory.absolute()
    directory.mkdir(parents=True)
    constants = {"server.metadata_forwarding.MIN_MEMBER_COUNT": 0} if arguments.merged else {}
    if arguments.sketched:
        force_sketches(directory, pytest.MonkeyPatch(), constants)
    elif constants:
        Injector(directory, pytest.MonkeyPatch(), constants=constants)
    if arguments.stand_ins and not arguments.kinds:  # Topologies need the absent member's kit.
        kinds = list_scenarios(arguments.in_namespaces).keys() - TOPOLOGY_SCENARIOS.keys()
        arguments.kinds = sorted(kinds)
    has_topologies = TOPOLOGY_SCENARIOS.keys() & (arguments.kinds or TOPOLOGY_SCENARIOS)
    training_count = arguments.servers if has_topologies else 0
    has_quota = QUOTA_KIND in (arguments.kinds or [QUOTA_KIND])
    with start_testbed(
        directory,
        arguments.servers,
        arguments.parameters,
        arguments.in_namespaces,
        training_count,
        {"etcd_quota_bytes": QUOTA_BYTES} if has_quota else {},
        use_names=not DNS_SCENARIOS.keys().isdisjoint(arguments.kinds or DNS_SCENARIOS),
    ) as testbed:
        *kits, _ = testbed.cluster.member_kits.values()  # Scenarios rotate the last credential.
        create_workload = TrainingWorkload
        if arguments.stand_ins:
            from faults.stand_in_workload import StandInWorkload  # It needs PyTorch.

            create_workload = partial(StandInWorkload, testbed.cluster.admin_kit)
        with (
            train_named_models(
                testbed, arguments.models, arguments.torch_models, arguments.seed
            ) as models,
            create_workload(
                kits, training_count, directory / "history", arguments.seed
            ) as workload,
        ):
            trials, failures = inject_schedule(arguments, testbed, workload, models)
            models.start_audits()
        # A failed trial does not restart the servers that it has killed.
        server = max(testbed.servers, key=lambda server: server.is_running())
        try:
            with print_diagnosis_on_error(testbed):
                testbed.export_retained_versions(server)
        except (TimeoutError, AssertionError) as error:
            failures.append(f"a retained version cannot be exported: {error}")
    history = load_history(directory / "history")
    for version, digest in testbed.exported_digests:
        if version in history.final_reports and history.final_reports[version]["digest"] != digest:
            failures.append(f"the export of version {version} has the SHA-256 {digest}")
    if models.workloads:
        failures += check_models(load_histories(directory))
    checked = check_history(history)
    assert_compact_rounds(checked)
    failures += list_stalls(checked.fault_gaps)
    for gap, trial in zip(checked.fault_gaps, trials, strict=False):
        if trial.stalls or gap.stall_seconds > MAX_WAIT_SECONDS:
            print_diagnosis(testbed, gap.fault.start, gap.fault.end)
    result = asdict(checked)
    result["fault_gaps"] = [
        gap | {"member_waits": trial.member_waits}
        for gap, trial in zip(result["fault_gaps"], trials, strict=False)
    ]
    result |= {"seed": arguments.seed, "server_count": arguments.servers, "failures": failures}
    (directory / RESULT_FILE_NAME).write_text(json.dumps(result))
    print(format_summary([result]))
    return 1 if failures or result["violations"] else 0


def main():
    sys.stdout.reconfigure(line_buffering=True)
    arguments = parse_arguments()
    if arguments.in_namespaces or not namespaces.can_create_namespaces():
        return run_campaign(arguments)
    command = [sys.executable, "-m", "faults.campaign", *sys.argv[1:], "--in-namespaces"]
    # The namespaces have no route to a proxy.
    environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"}
    status = subprocess.call([*namespaces.UNSHARE_COMMAND, *command], env=environment)
    if status == 0:
        for image_path in arguments.directory.glob("disk-*.ext4"):
            image_path.unlink()
    return status


if __name__ == "__main__":
    sys.exit(main())
