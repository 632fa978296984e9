"""The policy that computes a step has at most 30 constants. `pytest -s` lists them.

Every numeric setting counts, and every literal other than 0 and 1 that is not exempted below.
"""

import ast
import re
from dataclasses import asdict
from pathlib import Path

from layerfair import aggregation

MAX_CONSTANT_COUNT = 30
EXEMPT_MODULES = {
    # Precision and cost, reports, and earlier formats.
    *("solvers", "passes", "geometry", "kernels", "packed_matrix", "fairness_score", "migration"),
    # The regression guard and the release rule, which choose among versions.
    *("regression", "good_losses", "releases", "paired_comparison", "candidate_schedule"),
    *("member_harm", "fall_counts", "auc_resolution", "initial_version"),
}
# Format versions, valid ranges, floating-point limits, and the guard's setting.
EXEMPT_NAMES = {
    *("POLICY_VERSION", "STATE_FORMAT_VERSION", "_RANGES"),
    *("EIGENVALUE_TOLERANCE", "_MIN_UNIT", "_MAX_LOG", "regression_loss_ratio"),
}
# Expressions inside functions whose literal is not a choice of the policy.
EXEMPT_EXPRESSIONS = {
    "a median or a majority": r".* // 2|2 \* (compute_)?outlier_limit.*",
    "a half-life": r"0\.5 \*\* .*half_life\)",
    "a squared length or cosine": (
        r"(\w*length|\w*(?i:norm)|distance|recent|min\(.*alignment\)+|\w+\.similarity) \*\* 2"
    ),
    "a pair": r"group_index \+ 2|len\(.*\) < 2|2 - SIGNIFICANT_CHANGE",
    "an input of the regression guard": r"2 \* .*step_norm",
    "a limit on solver iterations": r"2 \* .*bit_length\(\)|-2 \* iteration_count",
}


def is_exempt(expression):
    return any(re.fullmatch(item, ast.unparse(expression)) for item in EXEMPT_EXPRESSIONS.values())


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
        exempt_nodes = {
            getattr(child, "operand", child)
            for node in ast.walk(statement)
            if isinstance(node, ast.BinOp | ast.Compare) and not is_named and is_exempt(node)
            for child in ast.iter_child_nodes(node)
        }
        constants += [
            (node.lineno, node.value)
            for node in ast.walk(statement)
            if isinstance(node, ast.Constant)
            and type(node.value) in (int, float)
            and node.value not in (0, 1)
            and node not in exempt_nodes
        ]
    return constants


def test_named_and_inline_literals_count_unless_they_are_arithmetic():
    source = "RATIO = norm**2\ndef scale(norm, count): return 2 * norm**2 + count // 2 - 0.5"
    assert sorted(list_constants(source)) == [(1, 2), (2, 0.5), (2, 2)]


def test_policy_has_at_most_30_constants():
    settings, root = asdict(aggregation.AggregationSettings()), Path(aggregation.__file__).parent
    lines = [
        f"{name} = {value}"
        for name, value in settings.items()
        if type(value) in (int, float) and name not in EXEMPT_NAMES
    ]
    for path in sorted(root.rglob("*.py")):
        if EXEMPT_MODULES.isdisjoint(path.relative_to(root).with_suffix("").parts):
            constants = list_constants(path.read_text(encoding="utf-8"))
            lines += [f"{path.name}:{line_number}: {value}" for line_number, value in constants]
    print(*lines, sep="\n")
    assert len(lines) <= MAX_CONSTANT_COUNT
