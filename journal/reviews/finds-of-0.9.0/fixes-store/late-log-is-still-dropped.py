"""A log that turns up after its node's gap was accepted must be billed, also after 8 days.

A machine with a gateway and a ring answers five requests while the loader is down, and its processes are killed. Ten
minutes later the loader returns with an empty disk, and the operator runs `recover` and accepts every gap.
Eight days later the machine returns. Time passes by moving the loader's clocks.
--control keeps the store. --upgrade keeps it too, but accepts the gaps under $RINGSERVE_OLD (0c798839), and then upgrades.
"""
import os, shutil, signal, sys, time
import books
from rig import CONTROL, RINGSERVE, Broken, main, wait_for

MACHINE = "gw1", "h1"
UPGRADE = "--upgrade" in sys.argv


def scenario(rig):
    variables, set_ahead = books.faked_clock(rig, "loader", passing=True)
    rig.boot(hosts=("h1", "h2", "h3", "h4"), gateways=("gw1", "gw2"))
    rig.run("load", books.plan(rig, "m", {"east": ("h1",)}))
    rig.run("load", books.plan(rig, "o", {"west": ("h2",)}, model_name="o"))
    books.report(rig)
    rig.stop("loader")
    for _ in range(5):
        rig.answer(ignore_eos=True)
    time.sleep(5)
    for name in MACHINE:
        rig.stop(name, signal.SIGKILL)
    set_ahead(600)
    if is_lost := not (CONTROL or UPGRADE):
        shutil.rmtree(rig.state("loader"))
        rig.run("recover", "--state-dir", rig.state("loader"))
    books.start_with(rig, "loader", variables)
    rig.joined(4)
    if is_lost:
        rig.run("recover", "--yes")
    wait_for("an answer", lambda: rig.ask("gw2", model="o", ignore_eos=True)[0] == 200)
    for gap in rig.json("usage")["gap_details"]:
        print(rig.run("usage", "--accept", gap["id"], "--reason", "away for repair").stdout, end="")
    books.report(rig)
    if UPGRADE:
        for name in (rest := ("gw2", "h2", "h3", "h4", "loader")):
            rig.stop(name)
        rig.exe = RINGSERVE
        for name in rest:
            books.start_with(rig, name, variables if name == "loader" else {})
        rig.joined(4)
        books.report(rig)
    set_ahead(8 * 86_400)
    wait_for("the details to expire", lambda: not rig.json("usage", "--by", "request")["requests"], 200, 5)
    for name in MACHINE:
        rig.start(name)
    rig.joined(6)
    time.sleep(8)
    report = rig.json("usage", "--by", "tenant")
    [line] = report["tenants"]
    return line["completion_tokens"] != 48, f"clients got 48 tokens; the total has {books.brief(line)}; gaps {report['gaps']}"


main(scenario, os.environ["RINGSERVE_OLD"] if UPGRADE else RINGSERVE)
