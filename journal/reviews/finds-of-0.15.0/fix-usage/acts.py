"""What an operator does with bills, and the faults that the scripts share."""

import json
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import books
from rig import Broken, healthy, wait_for

OLD = os.environ.get("RINGSERVE_OLD", "ringserve-0.14.0")
APART = {"east": ["h3"]}
"""A ring on a host that holds no copy of the store's log."""


def boot(rig, hosts=("h1", "h2"), rings=None, settings="batch_ms = 5", loaders=("loader",)):
    """gw2 joins last, so it holds no copy of the store's log."""
    rig.boot(hosts=hosts, loaders=loaders)
    if rings == APART:
        wait_for("three holders", lambda: "the loader" not in rig.status()["holders"])
        rig.node("agent", "h3")
        rig.joined(4)
    rig.plan_file = books.plan(rig, "v1", rings or {"east": hosts}, settings=settings)
    rig.run("load", rig.plan_file)
    rig.node("gateway", "gw2")
    wait_for("gw2", lambda: healthy(rig.addresses["gw2"]))
    rig.backup = rig.root / "backup"
    rig.run("backup", rig.backup)


def ask(rig, gateway, count, tokens=10):
    """Return the tokens that the client got."""
    wait_for(gateway, lambda: healthy(rig.addresses[gateway]))
    got = 0
    for _ in range(count):
        status, body = rig.ask(gateway, os.urandom(4).hex(), max_tokens=tokens, ignore_eos=True)
        if status != 200:
            raise Broken(f"a request got {status}: {body}")
        got += body["usage"]["completion_tokens"]
    return got


def look(rig, *args):
    def answered():
        done = rig.run("usage", "--json", *args, check=False)
        return done.returncode == 0 and json.loads(done.stdout)

    return wait_for("a report", answered)


def accept_all(rig):
    def is_complete():
        report = look(rig)
        for gap in report["gap_details"]:
            if not gap.get("accepted"):
                rig.run("usage", "--accept", gap["id"], check=False)
        return report["complete"]

    wait_for("a complete report", is_complete, 90)


def moment():
    time.sleep(1.1)
    return int(time.time())


def export(rig, since, until, by="tenant"):
    args = ("--since", since) * bool(since) + ("--until", until, "--by", by)
    return wait_for("a complete export", lambda: (r := look(rig, *args))["complete"] and r, 40)


def tokens(report):
    return sum(line["completion_tokens"] for line in report["tenants"])


def erase_every_copy(rig):
    """Every node must be stopped. The nodes' usage logs stay."""
    shutil.rmtree(rig.state("loader"))
    for name in rig.commands:
        shutil.rmtree(rig.state(name) / "log-copy", ignore_errors=True)


def lose_the_store(rig, absent=(), restores=True):
    backup = restores and rig.backup
    for name in list(rig.processes):
        books.crash(rig, name) if name == "loader" else None
    for name in list(rig.processes):
        rig.stop(name)
    erase_every_copy(rig)
    if "RINGSERVE_STORE" in rig.env:
        postgres(rig)
    if backup:
        shutil.copytree(backup, rig.state("loader"))
    back = [name for name in rig.commands if name not in absent]
    for name in back:
        rig.start(name)
    recover(rig, *(["--yes"] if backup else ["--plan", rig.plan_file]))


def recover(rig, *how):
    time.sleep(5)
    seen = []

    def recovered():
        done = rig.run("recover", *how, "--accept-keys", check=False)
        seen.append(done.stderr)
        return not done.returncode

    try:
        wait_for("the recovery", recovered, 60, 1)
    except Broken:
        raise Broken(f"recover: {seen[-1]}") from None
    time.sleep(4)


class Stream:
    """Counts the tokens of one stream, as its client gets them."""

    def __init__(self, rig, gateway, tokens, prefix=""):
        self.body = {
            "model": "m", "prompt": prefix + os.urandom(6).hex(), "max_tokens": tokens, "ignore_eos": True,
            "stream": True, "stream_options": {"include_usage": True, "continuous_usage_stats": True},
        }
        self.id, self.tokens, self.is_done, self.times = None, 0, False, []
        self.thread = threading.Thread(target=self._read, args=[rig.addresses[gateway]], daemon=True)
        self.thread.start()

    def _read(self, address):
        try:
            response = books.send(address, self.body, timeout=120).getresponse()
            for _, event in books.events(response) if response.status == 200 else ():
                self.id = event.get("id", self.id)
                if event.get("usage"):
                    self.tokens = event["usage"]["completion_tokens"]
                    self.times.append((time.time(), self.tokens))
                self.is_done |= any(each.get("finish_reason") for each in event.get("choices", ()))
        except Exception:
            pass


def postgres(rig):
    """Start an empty PostgreSQL server on loopback, and make it the loaders' store."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    data, port = rig.root / "pg", rig.address("pg").split(":")[1]
    user = ["setpriv", "--reuid", "nobody", "--clear-groups"] if not os.geteuid() else []
    shutil.rmtree(data, ignore_errors=True)
    data.mkdir()
    if user:
        rig.root.chmod(0o711)
        shutil.chown(data, "nobody")
    made = [*user, programs / "initdb", "-D", data, "-U", "ringserve", "-A", "trust", "-N"]
    subprocess.run(made, check=True, capture_output=True, cwd="/")
    rig.spawn("pg", [*user, programs / "postgres", "-D", data, "-h", "127.0.0.1", "-p", port, "-k", ""])
    ready = [programs / "pg_isready", "-q", "-h", "127.0.0.1", "-p", port, "-U", "ringserve"]
    wait_for("PostgreSQL", lambda: not subprocess.run(ready).returncode)
    rig.env["RINGSERVE_STORE"] = f"postgresql://ringserve@127.0.0.1:{port}/postgres"
