"""Run the tutorial from the code blocks of its page."""

import hashlib
import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pandas as pd
import psutil
import pytest
from sklearn.metrics import roc_auc_score

from layerfair.cluster.ports import reserve_free_blocks
from layerfair.scoring import Scorer

PAGE = Path(__file__).parents[2] / "docs" / "tutorial.md"
DOCUMENTED_PORTS = (7400, 7410, 7420)
# These run before the page's last block, which stops the servers.
EXTRA_COMMANDS = """
layerfair statistics show features --json > statistics.json
connection_status=0; (exec 3<> /dev/tcp/127.0.0.1/7400) 2> /dev/null || connection_status=$?
test $connection_status != 0
"""


def write_tutorial(directory, ports):
    """Save the page's Python blocks under their names, and return its shell blocks as a script."""
    text = PAGE.read_text()
    files = re.findall(r"Save this as `(\S+)`:\n\n```python\n(.*?)```", text, re.DOTALL)
    assert len(files) == text.count("```python")
    for name, code in files:
        (directory / name).write_text(code)
    *blocks, last_block = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    script = "".join([*blocks, EXTRA_COMMANDS, last_block])
    port_by_text = dict(zip(map(str, DOCUMENTED_PORTS), map(str, ports), strict=True))
    return re.sub("|".join(port_by_text), lambda match: port_by_text[match[0]], script)


def kill_process_tree(process):
    with suppress(psutil.NoSuchProcess):
        for child in psutil.Process(process.pid).children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                child.kill()
    with suppress(ProcessLookupError):  # A failed script leaves its servers without a parent.
        os.killpg(process.pid, signal.SIGKILL)


def test_tutorial_leads_from_tables_to_a_calibrated_scorer(tmp_path):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = {k: v for k, v in os.environ.items() if not k.startswith("LAYERFAIR_KIT")}
    with ExitStack() as stack:
        reservations = reserve_free_blocks(len(DOCUMENTED_PORTS))
        for reservation in reservations.values():
            stack.enter_context(reservation)
        process = subprocess.Popen(
            ["bash", "-ex", "-c", write_tutorial(tmp_path, reservations)],
            cwd=tmp_path,
            env=environment | {"PATH": path},
            stdout=stack.enter_context((tmp_path / "tutorial.log").open("w")),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        stack.callback(kill_process_tree, process)
        stack.callback(lambda: print((tmp_path / "tutorial.log").read_text()))
        assert process.wait(500) == 0

    pooled = pd.concat(map(pd.read_csv, tmp_path.glob("*-training.csv")))
    statistics = json.loads((tmp_path / "statistics.json").read_text())
    assert (statistics["member_count"], statistics["row_count"]) == (4, len(pooled))
    for name in ("amount", "distance", "account_age"):
        assert statistics["numeric"][name]["mean"] == pytest.approx(pooled[name].mean(), 1e-12)
        assert statistics["numeric"][name]["variance"] == pytest.approx(
            pooled[name].var(ddof=0), 1e-12
        )
    frequencies = statistics["categorical"]["channel"]["frequencies"]
    assert frequencies == pooled["channel"].value_counts().to_dict()

    scorer, preprocessing = Scorer(tmp_path / "scorer.onnx"), tmp_path / "preprocessing.json"
    assert scorer.attachments == {"preprocessing.json": preprocessing.read_bytes()}
    assert (tmp_path / "evidence" / "preprocessing.json").read_bytes() == preprocessing.read_bytes()
    digest = hashlib.sha256((tmp_path / "evidence" / "model.safetensors").read_bytes()).hexdigest()
    assert digest in (tmp_path / "evidence" / "README.md").read_text()
    assert scorer.report.baseline.low > 0
    rows = pd.read_csv(tmp_path / "rural-new.csv").merge(pd.read_csv(tmp_path / "scores.csv"))
    assert len(rows) == 10_000
    assert roc_auc_score(rows["fraud"], rows["probability"]) > 0.8
    assert rows["probability"].mean() == pytest.approx(rows["fraud"].mean(), rel=0.3)
    assert rows["alert"].mean() == pytest.approx(0.02, rel=0.35)
