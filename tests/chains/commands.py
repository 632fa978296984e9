"""Run commands as an operator would: again, after one was killed or has failed."""

import os
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_DEADLINE_SECONDS = 300
_MAX_KILLED_ATTEMPTS = 3
_KILLED_COMMAND = Path(__file__).with_name("killed_command.py")


class CommandRunner:
    """`environment` selects an earlier release, whose commands are not killed or duplicated."""

    def __init__(self, environment):
        self.environment = environment
        self.counts = Counter()
        self.outputs = []
        self._start = time.monotonic()

    def log(self, text):
        print(f"{time.monotonic() - self._start:6.1f} {text}", flush=True)

    def run_once(self, arguments, kill_index=None):
        program = [_KILLED_COMMAND, kill_index] if kill_index else ["-m", "layerfair.cli"]
        environment, command = self.environment, list(map(str, [*program, *arguments]))
        result = subprocess.run(
            [sys.executable, *command],
            env=os.environ | environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=_DEADLINE_SECONDS,
        )
        self.outputs.append(result.stdout)
        is_killed = result.returncode == -signal.SIGKILL
        self.counts["killed commands" if is_killed else "finished commands"] += 1
        outcome = f"killed at {kill_index}" if is_killed else f"exit {result.returncode}"
        details = result.stdout if result.returncode == 1 else ""
        self.log(f"{' '.join(map(str, arguments))}: {outcome} {details}")
        assert environment or "Traceback" not in result.stdout, result.stdout
        return result

    def run_until_confirmed(self, get_arguments, generator=None, call_count=0, final_error=None):
        """Return the result of an attempt that succeeded, or whose output has `final_error`.

        With `generator`, some attempts are killed within `call_count` side effects, and some run
        twice at once. `get_arguments` is called for each, since the directory may have changed.
        """
        deadline, attempt_index = time.monotonic() + _DEADLINE_SECONDS, 0
        while True:
            kill_indexes = [None]
            if generator and not self.environment and attempt_index < _MAX_KILLED_ATTEMPTS:
                kill_indexes = [
                    generator.randint(1, call_count) if generator.random() < 0.6 else None
                    for _ in range(generator.choice([1, 1, 2]))
                ]
            self.counts["duplicated commands"] += len(kill_indexes) - 1
            arguments = [get_arguments()] * len(kill_indexes)
            with ThreadPoolExecutor() as pool:
                results = list(pool.map(self.run_once, arguments, kill_indexes))
            # A killed duplicate may have changed more after the other one finished.
            if all(result.returncode >= 0 for result in results):
                for result in sorted(results, key=lambda result: result.returncode):
                    if result.returncode == 0 or (final_error and final_error in result.stdout):
                        result.arguments = arguments[0]
                        return result
            assert time.monotonic() < deadline, results[0].stdout
            time.sleep(min(0.2 * attempt_index, 3))
            attempt_index += 1
