"""Workers can open the control process's Gram matrices."""

import subprocess
import sys

import pytest

PROGRAM = """
import ctypes, os, pickle, types
import numpy as np
from layerfair.compute.growing_gram import _SharedEntries
from layerfair.processes.startup import initialize_process

if os.geteuid() == 0:
    os.setgid(65534), os.setuid(65534)
ctypes.CDLL(None).prctl(4, ctypes.c_ulong(0))  # As after running a file with a capability.
initialize_process(types.SimpleNamespace(address=types.SimpleNamespace(name="server-1")))
entries = _SharedEntries(1 << 20, np.dtype("f4"))
entries.values[-1] = 7
encoded = pickle.dumps(entries)
assert len(encoded) < 1000
if os.fork() == 0:
    print(pickle.loads(encoded).values[-1])
else:
    os.wait()
"""


@pytest.mark.skipif(sys.platform != "linux", reason="servers run on Linux")
def test_matrix_of_a_server_with_a_file_capability_is_shared():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    assert result.stdout == "7.0\n", result.stderr
