"""Time the statistics of many members on a local cluster, and compare them with the pooled rows.

PYTHONPATH=tests python benchmarks/table_statistics.py --members 5000
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from support.cluster import start_cluster
from support.raw_api import RawApi

from layerfair.tables import StatisticsClient
from layerfair.tables.summary import summarize_table

NUMERIC_COLUMNS = [f"x{index}" for index in range(40)]


def create_table(seed):
    """A few members have thousands of rows, and most have under a hundred."""
    generator = np.random.default_rng(seed)
    row_count = int(30 * (1 + generator.pareto(1.2)) % 20_000) + 1
    values = generator.normal(1e6 + seed % 7, 3, (row_count, len(NUMERIC_COLUMNS)))
    codes = generator.zipf(1.3, row_count) % 2000
    return pd.DataFrame(values, columns=NUMERIC_COLUMNS).assign(code=codes.astype(str))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=5000)
    parser.add_argument("--servers", type=int, default=3)
    arguments = parser.parse_args()
    counts = {"server_count": arguments.servers, "member_count": arguments.members}
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name), **counts) as cluster,
        StatisticsClient(cluster.admin_kit) as admin,
    ):
        edges = {column: list(1e6 + np.arange(-5.0, 15)) for column in NUMERIC_COLUMNS}
        admin.create_request("first", NUMERIC_COLUMNS, ["code"], edges)
        request = admin.fetch_request("first").request
        tables = list(map(create_table, range(arguments.members)))
        bodies = [summarize_table(table, request).model_dump_json().encode() for table in tables]
        kits, rows = list(cluster.member_kits.values()), pd.concat(tables)
        print(f"{len(rows)} rows; contributions of {sum(map(len, bodies)) / 1e6:.0f} MB")
        admin.create_request("second", NUMERIC_COLUMNS, ["code"], edges)
        for name in ("first", "second"):

            def contribute(index, name=name):
                api = RawApi(kits[index], index % arguments.servers)
                return api.request(
                    "PUT", f"/v1/statistics/{name}/contribution", bodies[index]
                ).status

            started_at = time.monotonic()
            with ThreadPoolExecutor(8) as executor:
                assert set(executor.map(contribute, range(len(kits)))) == {204}
            contributed_at = time.monotonic()
            result = admin.publish_result(name)
            print(
                f"{name}: contributions {contributed_at - started_at:.1f} s, "
                f"publication {time.monotonic() - contributed_at:.1f} s"
            )
    exact = rows[NUMERIC_COLUMNS].to_numpy(np.longdouble)
    for field, expected in (("mean", exact.mean(0)), ("variance", exact.var(0))):
        actual = np.array([getattr(column, field) for column in result.numeric.values()])
        print(f"largest relative error of a {field}: {np.abs(actual / expected - 1).max():.1e}")
    frequencies, row_counts = result.categorical["code"].frequencies, rows.code.value_counts()
    assert frequencies == row_counts[list(frequencies)].to_dict()
    print(f"{len(frequencies)} of {len(row_counts)} categories are named, with exact counts")


if __name__ == "__main__":
    main()
