"""No row is booked for a host that was made from a snapshot of another's disk.

h1's folder is copied while it serves, and h1 is restarted. The copy joins as h3, and serves a
second model. In the control, h1 is not restarted.
"""

import shutil
import signal
import time
from pathlib import Path

from desk import moment, tokens
from rig import CONTROL, Broken, main


def sockets(folder, names):
    return [name for name in names if Path(folder, name).is_socket()]


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    tokens(rig, "gw1", 10, "a")
    rig.processes["h1"].send_signal(signal.SIGSTOP)  # So that the copy is of one moment.
    shutil.copytree(rig.state("h1"), rig.state("h3"), ignore=sockets)
    rig.processes["h1"].send_signal(signal.SIGCONT)
    if not CONTROL:
        rig.stop("h1")
        rig.start("h1")
        rig.joined(3)
    rig.answer()
    rig.run("usage", "--until", moment(), "--require-complete")
    rig.node("agent", "h3")
    rig.joined(4)
    plan = rig.plan("b", 2, hosts=("h3",))
    plan.write_text(plan.read_text().replace('"m"', '"other"').replace("east", "west"))
    rig.run("load", plan)
    ran = 0
    for number in range(10):
        status, body = rig.ask(prompt=f"{number}", model="other")
        if status != 200:
            raise Broken(body)
        ran += body["usage"]["total_tokens"] - 1
    until, began = moment(), time.monotonic()
    report = rig.json("usage", "--until", until)
    booked = sum(line["rows"] for line in report["stages"] if line["generation"] == 2)
    return booked != ran or not report["complete"], (
        f"h3 ran {ran} rows, and {booked} are booked; the report took "
        f"{time.monotonic() - began:.0f} s, with gaps {[g['cause'] for g in report['gap_details']]}"
        f"; problems in status: {rig.status()['problems']}"
    )


main(scenario)
