"""The dump from before the upgrade is restored in place, and a final export comes out lower, and complete.

After the upgrade a period is exported. Then the machine of gw2 and h1 is given up, as in the runbook.
The control restores the same dump into an emptied database. With `--new-dump`, the dump is made
after the upgrade and restored in place, which passes too.
"""

import sys

from desk import moment, tokens
from postgres import Postgres
from rig import CONTROL, main
from stores import boot
from upgrading import OLD, stop_all


def scenario(rig):
    server = Postgres(rig)
    boot(rig, server.url, hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"), loaders=("loader",))
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    server.tool("pg_dump", "-Fc", "-f", rig.root / "dump", server.url)
    stop_all(rig)
    for name in rig.commands:
        rig.start(name)
    rig.answer("gw1"), rig.answer("gw2")
    if "--new-dump" in sys.argv:
        server.tool("pg_dump", "-Fc", "-f", rig.root / "dump", server.url)
    since = moment()
    sent = tokens(rig, "gw1", 5, "one") + tokens(rig, "gw2", 5, "two")
    export = "usage", "--by", "tenant", "--since", since, "--until", moment(), "--require-complete"
    first = rig.json(*export)
    rig.run("replace", "h1", "--with", "h3")
    rig.stop("gw2")
    rig.stop("h1")
    rig.run("forget", "agent", "h1")

    rig.stop("loader")
    if CONTROL:
        server.sql("DROP OWNED BY ringserve")
    server.tool("pg_restore", "--clean", "--if-exists", "-d", server.url, rig.root / "dump")
    rig.run("recover", "--restored", "--store", server.url)
    rig.start("loader")
    rig.joined(3)
    rig.run("recover", "--yes")
    print("open gaps:", [gap["cause"] for gap in rig.json("usage")["gap_details"] if not gap.get("accepted")])
    second = rig.json(*export, check=False)
    if "error" in second:
        return False, f"the repeat is refused: {second['error']}"[:200]
    counts = [sum(line["completion_tokens"] for line in each["tenants"]) for each in (first, second)]
    return second != first, (
        f"clients got {sent} tokens; the export had {counts[0]}, and the same command now has {counts[1]}, "
        f"with complete={second['complete']}, gaps={second['gaps']}, accepted_gaps={second['accepted_gaps']}"
    )


main(scenario, OLD)
