"""Prints the fault counts and acknowledgement gaps of the campaign directories given."""

import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

RESULT_FILE_NAME = "result.json"
_EXAMPLE_COUNT = 10
_LABEL_BY_FIELD = {
    "stall_seconds": "stall (s)",
    "seconds": "no acknowledgement",
    "survivor_seconds": "on one survivor",
}


def format_summary(results):
    server_counts = sorted({result["server_count"] for result in results})
    gaps_by_kind, counts, totals = defaultdict(list), Counter(), Counter()
    for result in results:
        totals.update(result["receipt_counts"], rounds=result["replayed_round_count"])
        totals["requests"] += sum(result["response_counts"].values())
        totals["internal_errors"] += sum(
            count for name, count in result["response_counts"].items() if " 500" in name
        )
        for gap in result["fault_gaps"]:
            for kind in (gap["fault"]["kind"], "total"):
                gaps_by_kind[kind].append(gap)
                counts[kind, result["server_count"]] += 1
    header = "".join(f"{f'N={count}':>6}" for count in server_counts)
    header += "".join(f"  {label}: median   max" for label in _LABEL_BY_FIELD.values())
    lines = [f"{'fault':28}{header}"]
    for kind in sorted(gaps_by_kind, key=lambda kind: (kind == "total", kind)):
        line = f"{kind:28}" + "".join(f"{counts[kind, count]:6}" for count in server_counts)
        for field, label in _LABEL_BY_FIELD.items():
            values = [gap[field] for gap in gaps_by_kind[kind]]
            line += f"{statistics.median(values):{len(label) + 10}.1f}{max(values):6.1f}"
        lines.append(line)
    for kind, gaps in sorted(gaps_by_kind.items()):
        if waits := [max(gap["member_waits"].values()) for gap in gaps if gap["member_waits"]]:
            lines.append(
                f"{kind}: longest wait of a member, in {len(waits)} topologies with a connected "
                f"majority: median {statistics.median(waits):.1f} s, max {max(waits):.1f} s"
            )
    lines.append(", ".join(f"{name}: {count}" for name, count in totals.items()))
    encodings = sum((Counter(result["encoding_counts"]) for result in results), Counter())
    lines.append(", ".join(f"{name}: {count}" for name, count in sorted(encodings.items())))
    max_error = max(result["max_replay_error"] for result in results)
    lines.append(f"largest replay error: {max_error:.2g} of the tolerance")
    for result in results:
        name = f"seed {result['seed']}, {result['server_count']} servers"
        problems = result["failures"] + result["violations"][:_EXAMPLE_COUNT]
        lines += [f"{name}: {problem}" for problem in problems]
    violations = Counter(v["check"] for result in results for v in result["violations"])
    failure_count = sum(len(result["failures"]) for result in results)
    lines.append(f"violations: {dict(violations) or 0}, stalls and errors: {failure_count}")
    return "\n".join(lines)


if __name__ == "__main__":
    paths = [Path(directory) / RESULT_FILE_NAME for directory in sys.argv[1:]]
    print(format_summary([json.loads(path.read_text()) for path in paths]))
