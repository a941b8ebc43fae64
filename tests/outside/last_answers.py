"""Adds the last answers before each loss of power to the sample whose every layer is judged.

last_answers.py FOLDER UNIX_TIME...
Call after `operate.py ... usage`. These are the answers that their hosts had not yet reported.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COUNT = 20


def report_of(completion):
    command = ["ringserve", "usage", "--request", completion, "--json"]
    return json.loads(subprocess.check_output(command))


folder = Path(sys.argv[1])
with open(folder / "clients.jsonl") as file:
    ends = sorted((seen["end"], seen["id"]) for seen in map(json.loads, file) if seen.get("done"))
ids = set()
for loss in map(float, sys.argv[2:]):
    ids.update([completion for end, completion in ends if end < loss][-COUNT:])
usage = json.loads((folder / "usage.json").read_text())
with ThreadPoolExecutor(4) as pool:
    usage["sample"].update(zip(ids, pool.map(report_of, ids), strict=True))
(folder / "usage.json").write_text(json.dumps(usage))
