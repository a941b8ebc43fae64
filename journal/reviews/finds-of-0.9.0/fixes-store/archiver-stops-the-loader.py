"""One PostgreSQL server with no replica, whose log `pg_receivewal` archives. The role lacks pg_read_all_stats.
A cluster of $RINGSERVE_OLD runs there, and must open whole after the upgrade. --control has no archiver."""
import os, time
from postgres import BIN, Postgres
from rig import CONTROL, RINGSERVE, healthy, main


def scenario(rig):
    server = Postgres(rig)
    server.sql("REVOKE pg_read_all_stats FROM ringserve", server.admin)
    if not CONTROL:
        (wal := rig.root / "wal").mkdir()
        rig.spawn("archiver", [BIN / "pg_receivewal", "-d", server.admin, "-D", wal])
    rig.run("init", "--loaders", rig.address("loader"), "--store", server.url)
    rig.node("loader", "loader", "--store", server.url)
    rig.node("agent", "h1"), rig.node("agent", "h2"), rig.node("gateway", "gw1")
    rig.joined(3)
    rig.run("load", rig.plan("v1", 1))
    key = {"Idempotency-Key": "order-1"}
    first = rig.answer(headers=key)
    export = "usage", "--require-complete", "--csv", "--by", "request", "--until", time.time()
    exported = rig.run(*export).stdout
    for name in (names := ("gw1", "h1", "h2", "loader")):
        rig.stop(name)
    rig.exe = RINGSERVE
    for name in names:
        rig.start(name)
    end = time.monotonic() + 45
    while not healthy(rig.addresses["gw1"]):
        if time.monotonic() > end:
            return True, f"nothing serves after 45 s; the loader says {rig.log('loader').splitlines()[-1]}"
        time.sleep(1)
    is_same = rig.answer(headers=key) == first and rig.run(*export).stdout == exported
    return not is_same, f"the key's answer and the export are the same: {is_same}"


main(scenario, os.environ["RINGSERVE_OLD"])
