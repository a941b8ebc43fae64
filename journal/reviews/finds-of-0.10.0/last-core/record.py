"""Records six clusters under load and faults, and judges each. See FINDS.md.

    record.py [FOLDER [SEED [NAME...]]]

Exits 0 if every record is clean, 1 if a rule is broken, and 2 if the harness failed.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SMALL = "--small 1 --load-s 1"
WAVES = [
    {
        "sick": f"helpers,disks,ledger,durable {SMALL} --ext4 200 --standbys 0 --limits hung_s=4",
        "changes": f"api,changes,partition {SMALL} --rings 2 --rate 2",
        "standbys": f"standbys,leader,backup {SMALL} --limits spare_after_s=5 --accept 1 --rate 3",
        "storm": f"storm {SMALL} --rings 2 --seconds 100 --rate 3",
        "replicated": f"primary {SMALL} --replicated 1 --seconds 70 --rate 2",
    },
    {"brief": "ramp,paused,slow,crash --sessions 800 --rate 2"},
]
HERE = Path(__file__).resolve().parent
FOLDER = Path(sys.argv[1] if sys.argv[1:] else tempfile.mkdtemp(prefix="record-")).resolve()
SEED = sys.argv[2] if sys.argv[2:] else "1"


def judge(name, options):
    record = FOLDER / f"{name}.jsonl"
    load = [
        "timeout",
        "-s",
        "KILL",
        "560",
        sys.executable,
        "-B",
        HERE / "load.py",
        record,
        *options.split(),
        "--seed",
        SEED,
    ]
    with open(FOLDER / f"{name}.log", "w") as log:
        failed = subprocess.run(
            load, stdout=log, stderr=log, env=os.environ | {"WORK": str(FOLDER)}
        ).returncode
    check = subprocess.run(
        [sys.executable, "-B", HERE / "check.py", record], capture_output=True, text=True
    )
    (FOLDER / f"{name}.verdict").write_text(check.stdout + check.stderr)
    code = 2 if failed or check.stderr else check.returncode
    lines = [x for x in check.stdout.splitlines() if not x.startswith("held")]
    print(f"== {name}: {['clean', 'BROKEN', 'HARNESS FAILED'][code]}", *lines, sep="\n", flush=True)
    return code


FOLDER.mkdir(parents=True, exist_ok=True)
codes = []
for wave in WAVES:
    runs = {name: options for name, options in wave.items() if name in (sys.argv[3:] or wave)}
    with ThreadPoolExecutor(8) as pool:
        codes += pool.map(judge, runs, runs.values())
print("the records, logs and verdicts are in", FOLDER)
sys.exit(1 if 1 in codes else max(codes))
