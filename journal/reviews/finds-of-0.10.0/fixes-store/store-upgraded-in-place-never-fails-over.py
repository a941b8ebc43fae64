"""The package is upgraded under the store's running members. Later the primary's machine dies.

RINGSERVE_OLD is 0.9.0. Both programs are in virtual environments, and a link that is switched from
one to the other stands for `pip install -U` or `git pull`. The control does not upgrade.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, RINGSERVE, main
from stores import MACHINES, Store, attempt, boot, isolate


def scenario(rig):
    (link := rig.root / "venv").symlink_to(Path(os.environ["RINGSERVE_OLD"]).parents[1])
    (program := rig.root / "ringserve").write_text(
        f'#!/bin/sh\nexec {link}/bin/python {link}/bin/ringserve "$@"\n'
    )
    program.chmod(0o755)
    rig.exe = str(program)
    store = Store(rig)
    if not CONTROL:
        link.unlink()
        link.symlink_to(Path(RINGSERVE).parents[1])
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    print("problems before the fault:", rig.status()["problems"])
    store.kill(store.primary())
    began, code = time.monotonic(), None
    while code != 0 and time.monotonic() < began + 100:
        code, _ = attempt(rig, "unload", 1, seconds=20)
    lines = (line for each in MACHINES for line in rig.log(f"postgres-{each}").splitlines())
    waits = [line for line in lines if "may have commits" in line]
    return code != 0, (
        f"after {time.monotonic() - began:.0f} s unload exits {code}; {store.view()}; {waits[-1:]}"
    )


isolate()
main(scenario)
