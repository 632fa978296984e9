"""Run the operator's commands as a user does."""

import json
import os
import subprocess
import sys


def run_command(kit, *arguments, expected_code=0, cwd=None):
    result = subprocess.run(
        [sys.executable, "-m", "layerfair.cli", *map(str, arguments)],
        env=os.environ | {"LAYERFAIR_KIT": str(kit or "")},
        capture_output=True,
        text=True,
        cwd=cwd,
    )
    assert result.returncode == expected_code, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result.stdout if expected_code == 0 else result.stderr


def read_json(kit, *arguments):
    return json.loads(run_command(kit, *arguments, "--json"))


def add_credential(admin_kit, name, role):
    """Return the directory of the new credential's kit."""
    run_command(admin_kit, "credential", "add", name, "--role", role)
    return admin_kit.parent / "credentials" / name
