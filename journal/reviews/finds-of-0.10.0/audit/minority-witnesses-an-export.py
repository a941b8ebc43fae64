"""Most nodes are stopped for an export. The store then goes back, and only those nodes return.

The control has them all running for the export.
"""

import sqlite3
import time
from contextlib import closing

from rig import CONTROL, main


def copy(source, target):
    with closing(sqlite3.connect(source)) as one, closing(sqlite3.connect(target)) as other:
        one.backup(other)


def scenario(rig):
    hosts = "h1", "h2", "h3", "h4"
    rig.boot(hosts)
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    rig.run("usage")
    for name in () if CONTROL else hosts:
        rig.stop(name)
    time.sleep(3)
    files = list(rig.state("loader").glob("*.sqlite"))
    for file in files:
        copy(file, rig.root / file.name)
    export = rig.run("usage", "--require-complete", "--until", time.time(), check=False)
    if export.returncode:
        return False, f"refused: {export.stderr}"
    for name in [*rig.processes]:
        rig.stop(name)
    for file in files:
        copy(rig.root / file.name, file)  # In place, as a snapshot of the disk would be.
    for name in "loader", *hosts:
        rig.start(name)
    rig.joined(4)
    time.sleep(5)
    kinds = [problem["kind"] for problem in rig.status()["problems"]]
    return "halted" not in kinds, f"the ledger has lost a final period; problems: {kinds}"


main(scenario)
