#!/usr/bin/env python3
"""The holders' copies are lost, and PostgreSQL is back at an earlier, sound state. The operator
restores a later backup, in which one bit has flipped, and then removes it as the loader advises.

`recover` must offer the database's log. The control restores no backup.
"""

import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

import machines
from rig import CONTROL, Broken, main, wait_for

NODES = ["h1", "h2", "gw1"]


def scenario(rig):
    machines.boot(rig, url := rig.postgres(), ["l1"])
    rig.run("load", rig.plan("a", 1))
    rig.answer(headers={"Idempotency-Key": "first"})
    rig.stop("l1")
    rig.stop("pg", signal.SIGINT)
    subprocess.run(["cp", "-a", rig.root / "pg", rig.root / "image"], check=True)
    rig.postgres()
    rig.start("l1")
    wait_for("keys", lambda: machines.keyed(rig)[0] == 200)
    rig.run("backup", backup := rig.root / "backup")
    rig.stop("l1")
    rig.stop("pg", signal.SIGINT)
    shutil.rmtree(rig.root / "pg")
    (rig.root / "image").rename(rig.root / "pg")
    rig.postgres()
    for name in NODES:
        rig.stop(name)
        shutil.rmtree(rig.state(name) / "log-copy")
        rig.start(name)
    if not CONTROL:
        with closing(sqlite3.connect(backup / "log.sqlite")) as file:  # Only to find a record.
            [(body,)] = file.execute("SELECT body FROM log_rows WHERE stream = 'keys' LIMIT 1")
        changed = body[:-1] + bytes([body[-1] ^ 1])
        (backup / "log.sqlite").write_bytes((backup / "log.sqlite").read_bytes().replace(body, changed))
        for file in rig.state("l1").glob("*.sqlite*"):
            file.unlink()
        shutil.copytree(backup, rig.state("l1"), dirs_exist_ok=True)
        rig.start("l1")
        time.sleep(6)
        print(*[line for line in rig.log("l1").splitlines() if "damaged" in line][:3], sep="\n")
        rig.stop("l1")
        (rig.state("l1") / "backup.json").unlink()
    rig.start("l1")
    rig.joined(3)
    done = rig.run("recover", "--yes", check=False)
    if "The log that survives" not in done.stderr:
        raise Broken(done.stderr)
    tables = subprocess.run(["psql", url, "-Atc", r"\dt"], capture_output=True, text=True).stdout
    names = [line.split("|")[1] for line in tables.splitlines()]
    shown = "nothing is loaded" in done.stderr
    return shown, f"`recover --yes` exits {done.returncode}, offering {'nothing' if shown else 'generation 1'}; the tables are {names}"


main(scenario)
