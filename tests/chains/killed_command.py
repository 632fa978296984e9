"""Run a layerfair command, and kill it after its Nth write to a socket or change of a file.

python killed_command.py N ARGUMENT...

A kill after a random delay would nearly always hit the imports.
"""

import itertools
import os
import runpy
import signal
import ssl
import sys


def install_kill_point(call_index):
    counter = itertools.count(1)

    def wrap_function(function):
        def call_and_count(*arguments, **options):
            result = function(*arguments, **options)
            if next(counter) == call_index:
                os.kill(os.getpid(), signal.SIGKILL)
            return result

        return call_and_count

    for owner, name in ((os, "replace"), (os, "rename"), (os, "unlink"), (ssl.SSLSocket, "send")):
        setattr(owner, name, wrap_function(getattr(owner, name)))


if __name__ == "__main__":
    install_kill_point(int(sys.argv.pop(1)))
    runpy.run_module("layerfair.cli", run_name="__main__")
