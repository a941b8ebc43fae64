"""One PostgreSQL server of the operator's own, on loopback."""

import os
import signal
import subprocess
from pathlib import Path

from rig import wait_for

BIN = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path("/usr/bin"))
AS_USER = [] if os.geteuid() else ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


class Postgres:
    def __init__(self, rig, name="pg"):
        self.rig, self.name = rig, name
        rig.root.chmod(0o755)
        self.data = rig.root / name
        self.data.mkdir(mode=0o700)
        if AS_USER:
            os.chown(self.data, 65534, 65534)
        self.port = rig.address(name).rpartition(":")[2]
        self.url = f"postgresql://ringserve@127.0.0.1:{self.port}/ringserve"
        self.admin = f"postgresql://postgres@127.0.0.1:{self.port}/postgres"
        subprocess.run(
            [
                *AS_USER,
                BIN / "initdb",
                "-N",
                "-A",
                "trust",
                "-U",
                "postgres",
                self.data,
            ],
            check=True,
            capture_output=True,
            cwd="/",
        )
        self.start()
        self.sql("CREATE ROLE ringserve LOGIN IN ROLE pg_read_all_stats", self.admin)
        self.sql("CREATE DATABASE ringserve OWNER ringserve", self.admin)

    def start(self):
        self.rig.spawn(
            self.name,
            [
                *AS_USER,
                BIN / "postgres",
                "-D",
                self.data,
                "-p",
                self.port,
                "-h",
                "127.0.0.1",
                "-k",
                "",
            ],
        )
        wait_for(
            "PostgreSQL",
            lambda: not self.tool("pg_isready", "-d", self.admin, check=False).returncode,
        )

    def stop(self):
        self.rig.stop(self.name, signal.SIGINT)

    def tool(self, name, *args, check=True):
        return subprocess.run(
            [BIN / name, *map(str, args)], check=check, capture_output=True, text=True
        )

    def sql(self, statement, url=None):
        return self.tool("psql", "-XAt", "-c", statement, url or self.url).stdout.strip()
