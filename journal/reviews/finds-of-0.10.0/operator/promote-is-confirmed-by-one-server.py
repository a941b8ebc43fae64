"""With an asynchronous replica that hangs, `promote` is confirmed though only the primary has it.

The control does not pause the replica.
"""

import signal
import subprocess

from postgres import AS_USER, BIN, Postgres
from rig import CONTROL, main, wait_for
from stores import attempt, boot, family, send


def scenario(rig):
    server = Postgres(rig)
    boot(rig, server.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    rig.run("load", rig.plan("b", 2), "--hold", "5%")
    (home := rig.root / "replica").mkdir()
    home.chmod(0o777)
    copy = [
        BIN / "pg_basebackup",
        "-d",
        server.admin,
        "-D",
        home / "d",
        "-RN",
        "-c",
        "fast",
    ]
    subprocess.run([*AS_USER, *copy], check=True, cwd="/")
    port = rig.address("replica").rpartition(":")[2]
    options = "-D", home / "d", "-p", port, "-h", "127.0.0.1", "-k", ""
    replica = rig.spawn("replica", [*AS_USER, BIN / "postgres", *options])
    streams = "SELECT 1 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL"
    wait_for("streaming", lambda: server.sql(streams))
    paused = [] if CONTROL else family(replica.pid)
    send(paused, signal.SIGSTOP)
    try:
        before = server.sql("SELECT pg_current_wal_lsn()")
        code, words = attempt(rig, "promote", seconds=40)
        copied = (
            server.sql(f"SELECT flush_lsn > '{before}' FROM pg_stat_replication") == "t"
        )
    finally:
        send(paused, signal.SIGCONT)
    return (
        code == 0 and not copied,
        f"promote exits {code}: {words!r}; on the replica: {copied}",
    )


main(scenario)
