"""Time the report routes on a generated history, and check each response.

python benchmarks/report_routes.py --members 6 5000 --rounds 64
"""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

from layerfair.client import Transport
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.member_list import generate_member_ids

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from support.history import create_history
from support.history_sources import SyntheticSource

REPEAT_COUNT = 9
REQUESTS = (
    ("administrator", "/v1/reports/latest", {}),
    ("member", "/v1/reports/latest", {}),
    ("member", "/v1/reports/1", {}),
    ("administrator", "/v1/reports/latest", {"format": "csv"}),
    ("member", "/v1/reports/latest", {"format": "csv"}),
    ("member", "/v1/report-summaries", {}),
    ("administrator", "/v1/admin/versions", {}),
)


def time_requests(cluster: LocalCluster) -> None:
    own_id, other_id, *_ = cluster.member_kits
    kits = {"administrator": cluster.admin_kit, "member": cluster.member_kits[own_id]}
    for role, path, query in REQUESTS:
        with Transport(kits[role]) as transport:
            transport.get_status()  # Opens the connection.
            milliseconds = []
            for _ in range(1 + REPEAT_COUNT):
                started_at = time.perf_counter()
                body = transport.request_bytes("GET", path, query=query)
                milliseconds.append(1000 * (time.perf_counter() - started_at))
                time.sleep(milliseconds[-1] / 1000)  # The server pauses between two builds.
        should_name_others = role == "administrator" and path.startswith("/v1/reports")
        if (other_id.encode() in body) != should_name_others:
            raise SystemExit(f"{path} has the wrong members for the {role}")
        first, *repeated = milliseconds
        print(
            f"{len(cluster.member_kits)} members, {role}, {path} {query.get('format', '')}: "
            f"first {first:.0f} ms, then median {statistics.median(repeated):.1f} ms, "
            f"worst {max(repeated):.1f} ms, {len(body) / 1000:.0f} kB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--members", type=int, nargs="+", default=[6, 5000])
    parser.add_argument("--rounds", type=int, default=64)
    arguments = parser.parse_args()
    for member_count in arguments.members:
        with tempfile.TemporaryDirectory(prefix="layerfair-reports-") as directory:
            source = SyntheticSource(generate_member_ids(member_count), arguments.rounds)
            create_history(Path(directory), source)
            with LocalCluster.open(Path(directory)) as cluster:
                time_requests(cluster)


if __name__ == "__main__":
    main()
