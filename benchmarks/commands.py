"""Time every operator command, from process start to exit, on a copy of a local deployment.

PYTHONPATH=tests python -m support.history history    # 600 members and 1,000 rounds
python benchmarks/commands.py history
"""

import argparse
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster

# {n} is the repetition, so that each one does new work.
COMMANDS = (
    "--help",
    "status",
    "report",
    "report 50{n} --all",
    "report 60{n} --json",
    "report 70{n} --csv",
    "member list",
    "member add new-{n}",
    "member rotate new-{n}",
    "member revoke new-{n}",
    "model list",
    "model pin {version}",
    "model unpin {version}",
    "model export --force",
    "cluster pause",
    "cluster set min_updates=10{n}",
    "cluster resume",
    "cluster wait",
    "cluster rotate-admin",
    "audit",
    "backup create backup-{n}",
    "backup verify backup-{n}",
    "backup rehearse backup-{n} --from source --directory restored-{n} --server {address}",
)
# These change what the commands above would measure, so they run afterwards.
FINAL_COMMANDS = ("member add --csv list-{n}.csv", "model rollback {version}")
LISTED_MEMBER_COUNT = 600


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_command(command: str, kit: Path, directory: Path) -> tuple[float, float]:
    """Return the elapsed and the CPU seconds."""
    started_at, cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    subprocess.run(
        [sys.executable, "-m", "layerfair.cli", *command.split()],
        env=os.environ | {"LAYERFAIR_KIT": str(kit)},
        cwd=directory,
        stdout=subprocess.DEVNULL,
        check=True,
    )
    return time.monotonic() - started_at, get_child_cpu_seconds() - cpu_seconds


def time_restored_start(directory: Path, expected_summaries: list[dict]) -> float:
    """Return the seconds until a restored deployment serves every report, which is checked."""
    started_at = time.monotonic()
    with (
        LocalCluster.open(directory, is_new=True) as cluster,
        Transport(cluster.admin_kit) as admin,
    ):
        summaries = admin.request_json("GET", "/v1/report-summaries?first_round=1")["summaries"]
        if summaries[: len(expected_summaries)] != expected_summaries:
            raise SystemExit(f"{directory} has other reports than its source")
        return time.monotonic() - started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a stopped local cluster")
    parser.add_argument("--repeats", type=int, default=3, choices=range(1, 10))
    arguments = parser.parse_args()
    repetitions, samples = range(arguments.repeats), defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="layerfair-commands-") as temporary:
        directory = Path(temporary)
        for n in repetitions:
            member_ids = (f"listed-{n}-{index}" for index in range(LISTED_MEMBER_COUNT))
            (directory / f"list-{n}.csv").write_text("\n".join(["member_id", *member_ids]))
        source = shutil.copytree(arguments.directory, directory / "source")
        with LocalCluster.open(source) as cluster, Transport(cluster.admin_kit) as admin:
            summaries = admin.request_json("GET", "/v1/report-summaries")["summaries"]
            version = summaries[-1]["version"]
            addresses = (server.config.address for server in cluster.servers)
            address = ",".join(f"{item.host}:{item.base_port}" for item in addresses)
            for commands in (COMMANDS, FINAL_COMMANDS):
                for n, template in ((n, command) for n in repetitions for command in commands):
                    command = template.format(n=n, version=version, address=address)
                    samples[template].append(time_command(command, cluster.admin_kit, directory))
        start_seconds = [
            time_restored_start(directory / f"restored-{n}", summaries) for n in repetitions
        ]
    print("median s  worst s  CPU s  command")
    for template, values in samples.items():
        elapsed, cpu = zip(*values, strict=True)
        median, cpu_median = statistics.median(elapsed), statistics.median(cpu)
        print(f"{median:8.2f} {max(elapsed):8.2f} {cpu_median:6.2f}  {template}")
    print(
        f"{statistics.median(start_seconds):8.2f} {max(start_seconds):8.2f}      -  restored start"
    )


if __name__ == "__main__":
    main()
