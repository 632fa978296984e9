"""The policy has at most 30 constants, inline ones included. `pytest -s` lists them."""

import ast
from dataclasses import asdict
from pathlib import Path

from layerfair import aggregation

MAX_CONSTANT_COUNT = 30
# Zero, the identity, and the 2 of a half or a square are not choices, unless they are named.
ARITHMETIC_VALUES = (0, 1, 2, 0.5)
# Their numbers set precision and cost, summarize reports, or describe earlier formats.
EXEMPT_PATHS = (
    *("solvers", "geometry.py", "kernels.py", "passes"),
    *("fairness_score.py", "migration.py"),
)
# Format versions, valid ranges, and floating-point limits.
EXEMPT_NAMES = {
    *("POLICY_VERSION", "STATE_FORMAT_VERSION", "_RANGES"),
    *("EIGENVALUE_TOLERANCE", "_MIN_UNIT", "_MAX_LOG"),
}


def list_constants(source):
    """Return (line number, value) for each numeric literal of `source` that counts."""
    constants = []
    for statement in ast.parse(source).body:
        is_named = isinstance(statement, ast.Assign)
        if is_named and ast.unparse(statement.targets[0]) in EXEMPT_NAMES:
            continue
        # The caller counts the settings. A layer report's only number is float32's bit count.
        if getattr(statement, "name", None) in ("AggregationSettings", "LayerReport"):
            continue
        constants += [
            (node.lineno, node.value)
            for node in ast.walk(statement)
            if isinstance(node, ast.Constant)
            and type(node.value) in (int, float)
            and (node.value not in ARITHMETIC_VALUES or (is_named and node is statement.value))
        ]
    return constants


def test_named_and_inline_literals_count():
    assert list_constants("RATIO = 2\ndef scale(x): return 0.3 * x**2 + 1") == [(1, 2), (2, 0.3)]


def test_policy_has_at_most_30_constants():
    settings, root = asdict(aggregation.AggregationSettings()), Path(aggregation.__file__).parent
    lines = [f"{key} = {value}" for key, value in settings.items() if type(value) in (int, float)]
    for path in sorted(root.rglob("*.py")):
        if path.relative_to(root).parts[0] not in EXEMPT_PATHS:
            constants = list_constants(path.read_text(encoding="utf-8"))
            lines += [f"{path.name}:{line_number}: {value}" for line_number, value in constants]
    print(*lines, sep="\n")
    assert len(lines) <= MAX_CONSTANT_COUNT
