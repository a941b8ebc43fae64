"""Ten minutes after the dump from before the upgrade is restored in place, the ledger is called damaged.

Between the upgrade and the restore, a dead gateway's gap was accepted. It takes 12 minutes.
The control restores the same dump into an emptied database.
"""

import time

from desk import accept_all
from postgres import Postgres
from rig import CONTROL, main
from stores import boot
from upgrading import OLD, stop_all


def scenario(rig):
    server = Postgres(rig)
    boot(rig, server.url, gateways=("gw1", "gw2"), loaders=("loader",))
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    server.tool("pg_dump", "-Fc", "-f", rig.root / "dump", server.url)
    stop_all(rig)
    for name in rig.commands:
        rig.start(name)
    rig.answer("gw1"), rig.answer("gw2")
    rig.stop("gw2", 9)
    print("accepted:", accept_all(rig))
    rig.run("forget", "gateway", "gw2")
    rig.stop("loader")
    if CONTROL:
        server.sql("DROP OWNED BY ringserve")
    server.tool("pg_restore", "--clean", "--if-exists", "-d", server.url, rig.root / "dump")
    rig.run("recover", "--restored", "--store", server.url)
    rig.start("loader")
    end = time.monotonic() + 640
    rig.joined(3)
    rig.run("recover", "--yes")
    accept_all(rig)
    time.sleep(end - time.monotonic())
    problems = [(each["kind"], each["text"]) for each in rig.status()["problems"]]
    return any(kind == "ledger_down" for kind, _ in problems), f"problems: {problems}"


main(scenario, OLD)
