"""Has an earlier release write a whole cluster folder, and packs it for the tests beside this file.

    python -m tests.migrate.write NAME PATH/TO/ringserve [--store KIND] [--at-once] [--into FOLDER]

| NAME            | Commit   | --store    |
|-----------------|----------|------------|
| 0.5.0           | 04e0d6d  |            |
| 0.6.0           | 7eb3e2b  |            |
| 325b3d3         | 325b3d3  |            |
| 0.7.0           | 10161ba  |            |
| 0.7.0-postgres  | 10161ba  | postgres   |
| c23142a         | c23142a  |            |
| 0.8.0           | 0c798839 |            |
| 0.8.0-patroni   | 0c798839 | replicated |
| 0.10.0          | c4cf386d |            |
| 0.10.0-patroni  | c4cf386d | replicated |

The archive has `cluster/`, and `seen.json`, which is what clients and operators were told. A store
in PostgreSQL is in `store.sql`, as `pg_dump` wrote it. The models are stand-ins, which a test
writes again. The credentials are those of a cluster that never existed anywhere else.
"""

import argparse
import json
import signal
import subprocess
import tarfile
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

import httpx

from ringserve.proof.local import HANG_S, LocalCluster, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from tests.postgres import Postgres

API_KEYS = {"acme": "key-of-acme", "birch": "key-of-birch"}
LINES = ("stage", "tenant", "generation", "day,tenant", "request")
WEST = ring("west", "h3 h4", 4)


def complete(gateway, tenant, body, headers):
    headers = {"Authorization": f"Bearer {API_KEYS[tenant]}", **headers}
    url = f"{gateway}/v1/completions"
    return httpx.post(url, json=body, headers=headers, timeout=HANG_S, trust_env=False)


class Writer:
    def __init__(self, cluster):
        self.cluster = cluster
        self.requests = []
        self.exports = []

    def ask(self, **headers):
        """Each tenant sends a request with a key and one without, through its own gateway."""
        for tenant, gateway in zip(API_KEYS, self.cluster.gateways, strict=True):
            for keyed in (True, False):
                number = len(self.requests)
                body = {"model": "m", "prompt": f"request {number}", "max_tokens": 4 + number % 5}
                sent = headers | ({"Idempotency-Key": f"key-{number}"} if keyed else {})
                reply = complete(gateway, tenant, body, sent).raise_for_status()
                self.requests.append(
                    {
                        "tenant": tenant,
                        "body": body,
                        "headers": sent,
                        "generation": int(reply.headers["Ringserve-Generation"]),
                        "answer": reply.json(),
                    }
                )

    def export(self, since, until, lines=LINES):
        time.sleep(max(0, until + 0.5 - time.time()))
        for by in lines:
            words = ["usage", "--by", by, "--since", str(since), "--until", str(until)]
            words += ["--csv", "--require-complete"]
            text = self.cluster.run(*words).stdout
            self.exports.append({"words": words, "since": since, "until": until, "text": text})

    def live_through(self, *options, whole_hour):
        """In the end 3, a rollback to 1, serves beside the canary 4, and `west` is drained."""
        cluster = self.cluster

        def plan(seed, east):
            return cluster.plan(ring("east", east, 4), WEST, model=cluster.model(seed, layers=4))

        began = int(time.time())
        keys = cluster.write_api_keys(API_KEYS)
        options += "--gateways", 2, "--spare-hosts", "h5", "--api-keys", keys
        cluster.up(plan(1, "h1 h2"), *options)
        self.ask()
        cluster.run("load", plan(2, "h1 h2"), "--reason", "new weights")
        self.ask()
        self.export(began, first := int(time.time()) + 1)
        cluster.run("rollback", "--reason", "worse answers")
        self.ask()
        cluster.run("replace", "h2", "--with", "h5")
        cluster.run("load", plan(3, "h1 h5"), "--hold")
        self.ask(**{"Ringserve-Generation": "4"})
        cluster.run("drain", "--ring", "west", "--reason", "new fans")
        self.ask()
        self.export(first, int(time.time()) + 1)
        if whole_hour:  # No other period can be exported once its details have expired.
            self.export(began // 3600 * 3600, (int(time.time()) // 3600 + 1) * 3600, LINES[:-1])
        self.ask()
        seen = {
            "at": time.time(),
            "requests": self.requests,
            "exports": self.exports,
            "totals": cluster.json("usage", "--by", "tenant")["tenants"],
            "history": cluster.json("history"),
            "status": cluster.json("status"),
        }
        self.ask()  # These are in the nodes' logs, but may not be in the ledger yet.
        if url := json.loads((cluster.folder / "up.json").read_text()).get("store"):
            self.dump(url)
        cluster.launcher.send_signal(signal.SIGINT)
        cluster.launcher.wait(HANG_S)
        (cluster.root / "seen.json").write_text(json.dumps(seen, indent=1))

    def dump(self, url):
        """Stop the nodes as `up` would, but not the store."""
        for role in "gateway", "agent", "loader":
            for node in self.cluster.role(role):
                node.process.terminate()
            for node in self.cluster.role(role):
                wait_for(lambda node=node: not alive(node.process), f"{node.name} to stop")
        dump = self.cluster.root / "store.sql"
        words = ["--no-owner", "--no-privileges", "--inserts", "-f", dump]
        subprocess.run(["pg_dump", *words, url], check=True)


def pack(root, archive):
    def stored(member):
        is_of_a_member = member.name.startswith(
            ("cluster/etcd", "cluster/postgres", "cluster/store")
        )
        return None if is_of_a_member or member.name.endswith("node.log") else member

    with tarfile.open(archive, "w:xz") as packed:
        for name in ("cluster", "seen.json", "store.sql"):
            if (root / name).exists():
                packed.add(root / name, name, filter=stored)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("name")
    parser.add_argument("command", type=Path)
    parser.add_argument("--store", choices=["postgres", "replicated"])
    parser.add_argument("--at-once", action="store_true", help="do not wait for the hour to end")
    parser.add_argument("--into", type=Path, default=Path(__file__).with_name("written"))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        Path(root).chmod(0o755)  # PostgreSQL runs as another user.
        options = ["--replicated"] if args.store == "replicated" else []
        if args.store == "postgres":
            options = ["--store", stack.enter_context(closing(Postgres())).database()]
        cluster = LocalCluster(Path(root), [str(args.command.absolute())])
        try:
            Writer(cluster).live_through(*options, whole_hour=not args.at_once)
        finally:
            cluster.down()
        pack(Path(root), args.into / f"{args.name}.tar.xz")


if __name__ == "__main__":
    main()
