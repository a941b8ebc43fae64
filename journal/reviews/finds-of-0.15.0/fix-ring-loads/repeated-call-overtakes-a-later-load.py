#!/usr/bin/env python3
"""A `load` call that its client repeats after a restart of the loader replaces a later, complete load.

The shipped `Control` asks for step-2, whose source is slow. An operator then loads step-3 (with
--rollback: rolls back), which completes. The loader is restarted, and the source answers. The call
began first, so it must get a 409. With --control the loader is not restarted.
"""

import sys
import time
from pathlib import Path

from order import RING, reading, scene
from rig import CONTROL, Broken, main
from scene import TOKEN, label, plan, tell

TRAINER = """
import sys
from ringserve.client.control import Control
control = Control([sys.argv[1]], sys.argv[2])
saved = control.load(sys.argv[3], label="step-2", next=True)
print(saved, control.wait(saved.generation, "serving"))
"""


def scenario(rig):
    server = scene(rig)
    third = ["load", plan(rig, "third", f"{server.url}/v3", RING), "--label", "step-3"]
    later, wanted = third, "step-3"
    if "--rollback" in sys.argv:
        rig.run(*third)
        later, wanted = ["rollback"], "step-1"
    python = Path(rig.exe).with_name("python")
    url = f"http://{rig.addresses['monitor']}"
    trainer = rig.spawn("trainer", [python, "-c", TRAINER, url, TOKEN, f"{server.url}/v2"])
    reading(server)
    if tell(rig, *later).returncode or label(rig) != wanted:
        raise Broken("the later command failed")
    if not CONTROL:
        rig.stop("loader")
        rig.start("loader")
        rig.joined(3)
    if trainer.poll() is not None:
        raise Broken(f"the call ended early: {rig.log('trainer')}")
    server.go.set()
    trainer.wait(120)
    print("the trainer:", rig.log("trainer").strip().splitlines()[-1])
    time.sleep(2)
    tell(rig, "history")
    answers = label(rig)
    return answers != wanted, f"the last command chose {wanted}, and {answers} answers"


main(scenario)
