"""A member on the Windows Python that scripts/test-portability sets up under Wine."""

import os
import subprocess

import pytest
from support import portable_member
from support.cluster import start_cluster
from support.members import create_large_weights
from support.proxies import TcpProxy, copy_kit

pytestmark = pytest.mark.skipif(
    "WINDOWS_PYTHON" not in os.environ, reason="scripts/test-portability runs this"
)


def run_windows_python(*arguments, expected_code=0):
    command = ["wine", os.environ["WINDOWS_PYTHON"], *arguments]
    result = subprocess.run(command, input="", capture_output=True, errors="replace")
    assert result.returncode == expected_code, result.stderr
    return result.stderr if expected_code else result.stdout


def test_a_member_trains_over_cut_connections_and_reads_its_report(tmp_path):
    with (
        start_cluster(
            tmp_path, create_large_weights(1_500_000), round_seconds=0.1, step_encoding="int8"
        ) as cluster,
        TcpProxy(cluster.servers[0].url, cut_after_bytes=1_000_000) as proxy,
    ):
        kit_directory = copy_kit(cluster.member_kits["member-001"], tmp_path / "a kit", [proxy.url])
        assert run_windows_python(portable_member.__file__, kit_directory).split() == ["win32", "2"]
        assert proxy.cut_count >= 6
        assert not list(kit_directory.rglob("update.safetensors"))
        assert "50.0%" in run_windows_python(
            "-m", "layerfair.cli", "report", "--kit", kit_directory
        )


@pytest.mark.parametrize("command", ["demo", "local-cluster", "server"])
def test_server_commands_name_the_platform(command):
    message = run_windows_python("-m", "layerfair.cli", command, expected_code=1)
    assert f"`layerfair {command}` needs Linux, and this platform is win32" in message
