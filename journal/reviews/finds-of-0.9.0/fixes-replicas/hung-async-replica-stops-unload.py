"""Your own PostgreSQL has one asynchronous replica, which is paused. `unload` must still work (S5).
--control does not pause it."""
import signal, subprocess, time
from postgres import AS_USER, BIN, Postgres
from rig import CONTROL, main, wait_for
from stores import attempt, boot, family, send


def scenario(rig):
    server = Postgres(rig)
    boot(rig, server.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    (home := rig.root / "replica").mkdir()
    home.chmod(0o777)
    subprocess.run([*AS_USER, BIN / "pg_basebackup", "-d", server.admin, "-D", home / "d", "-RN", "-c", "fast"], check=True, cwd="/")
    port = rig.address("replica").rpartition(":")[2]
    replica = rig.spawn("replica", [*AS_USER, BIN / "postgres", "-D", home / "d", "-p", port, "-h", "127.0.0.1", "-k", ""])
    wait_for("streaming", lambda: server.sql("SELECT state FROM pg_stat_replication WHERE replay_lsn IS NOT NULL") == "streaming")
    paused = [] if CONTROL else family(replica.pid)
    send(paused, signal.SIGSTOP)
    try:
        began = time.monotonic()
        code, words = attempt(rig, "unload", 1, seconds=40)
        took = time.monotonic() - began
    finally:
        send(paused, signal.SIGCONT)
    return code != 0, f"unload exit={code} after {took:.0f} s: {words!r}; loader: {rig.log('l1').splitlines()[-3:]}"


main(scenario)
