"""The replay example of docs/reports.md."""

import re
from pathlib import Path


def load_documented_replay():
    text = (Path(__file__).parents[2] / "docs" / "reports.md").read_text()
    namespace = {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL)[1], namespace)
    return namespace["replay_rounds"]
