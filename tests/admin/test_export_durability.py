"""An export that has succeeded survives a power loss."""

import os
from pathlib import Path

from layerfair.cli.model import export_model


def test_export_syncs_its_file_and_then_its_name(cluster, tmp_path, monkeypatch):
    def record_sync(descriptor):
        syncs.append((Path(f"/proc/self/fd/{descriptor}").readlink().is_dir(), path.exists()))

    syncs, path = [], tmp_path / "model.safetensors"
    monkeypatch.setattr(os, "fsync", record_sync)
    export_model(output_path=path, kit=cluster.admin_kit)
    assert syncs[-2:] == [(False, False), (True, True)]
