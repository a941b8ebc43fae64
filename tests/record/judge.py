"""Checks a run's record against the promises: python -m tests.record.judge FOLDER"""

import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from tests.record import answers, bills, loads
from tests.record.record import Record

PROGRAM = Path(sys.executable).with_name("ringserve")
CHECKS = [
    *(answers.answers, answers.generations, answers.endings),
    *(loads.commands, loads.numbers, loads.unloads, loads.saved_loads, loads.problems, loads.nodes),
    *(loads.placement, loads.stale_stages, loads.memory, loads.drains, loads.coverage),
    *(bills.gaps, bills.requests, bills.strangers, bills.totals, bills.exports, bills.periods),
]


def judge(record):
    """The evidence against each broken rule."""
    record.broken, record.counts = defaultdict(list), Counter()
    for check in CHECKS:
        check(record)
    return record.broken


def report(record):
    counts = {name: count for name, count in sorted(record.counts.items()) if count}
    bound = sorted(call["end"] for call in record.answered if call["kind"] == "probe")
    waits = sorted((b - a for a, b in itertools.pairwise(bound)), reverse=True)
    lines = [f"{len(record.calls)} requests {json.dumps(counts)}"]
    lines.append(f"longest times with no new key: {[round(wait, 1) for wait in waits[:4]]} s")
    lines.append(f"latest wake: {max(each['late'] for each in record.noted('tick')):.2f} s")
    for rule, cases in record.broken.items():
        lines += [f"BROKEN {rule}: {len(cases)}", *(f"  {str(case)[:900]}" for case in cases[:3])]
    return "\n".join(lines)


if __name__ == "__main__":
    broken = judge(record := Record(Path(sys.argv[1]), PROGRAM))
    print(report(record))
    sys.exit(bool(broken))
