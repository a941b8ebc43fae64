"""A real model's canary is ended for good if one of its hosts is upgraded 80 s after the others.

SMOL names a folder with HuggingFaceTB/SmolLM2-135M-Instruct. The control starts all hosts together.
With `--gateway` only the gateway is late.
`--no-upgrade` has the same late host in a plain restart of the new release, and passes.
"""

import json
import os
import shutil
import sys
import time
from pathlib import Path

from rig import CONTROL, RINGSERVE, main
from upgrading import OLD, stop_all


def plan(rig, number):
    model = rig.root / f"v{number}"
    shutil.copytree(Path(os.environ["SMOL"]), model, ignore=shutil.ignore_patterns(".*"))
    config = json.loads((model / "config.json").read_text())
    (model / "config.json").write_text(json.dumps(config | {"rope_theta": 100000 // number}))
    path = rig.root / f"v{number}.toml"
    path.write_text(
        f'name = "m"\nmodel = "{model}"\n[limits]\ncache_rows = 16384\n[[rings]]\nname = "east"\n'
        'stages = [{ host = "h1", layers = "0-14" }, { host = "h2", layers = "15-29" }]\n'
    )
    return path


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"))
    rig.run("load", plan(rig, 1))
    rig.run("load", plan(rig, 2), "--hold", "50%")
    stop_all(rig)
    late = ["gw1"] if "--gateway" in sys.argv else ["h2", "gw1"]
    for name in [name for name in rig.commands if name not in late]:
        rig.start(name)
    time.sleep(0 if CONTROL else 80)
    for name in late:
        rig.start(name)
    rig.joined(4)
    rig.answer()
    time.sleep(20)
    loads = rig.json("history")["loads"]
    for row in loads:
        print(row["generation"], row["state"], Path(row["model"]).name, row.get("share"), row.get("outcome"))
    serving = [Path(row["model"]).name for row in loads if row["state"] == "serving"]
    return "v2" not in serving, f"v1 and its 50% canary v2 served before; now {serving}"


main(scenario, RINGSERVE if "--no-upgrade" in sys.argv else OLD)
