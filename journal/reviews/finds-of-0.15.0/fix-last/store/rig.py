"""Runs ringserve's own programs as separate processes on loopback. Standard library only."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

RINGSERVE = os.environ.get("RINGSERVE", "ringserve")
CONTROL = "--control" in sys.argv
OLD = os.environ.get("RINGSERVE_OLD", "")
"""The program of release 0.14.0."""
ENV = {k: v for k, v in os.environ.items() if k not in ("RINGSERVE_STORE", "RINGSERVE_CLUSTER")}


class Broken(Exception):
    """The harness could not set the scene."""


def wait_for(what, condition, seconds=60, step=0.2):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := condition():
            return found
        time.sleep(step)
    raise Broken(f"timed out waiting for {what}")


def post(address, body, headers=None, path="/v1/completions", timeout=60):
    """Return the status and the JSON body."""
    connection = http.client.HTTPConnection(address.removeprefix("http://"), timeout=timeout)
    try:
        connection.request("POST", path, json.dumps(body), headers or {})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    finally:
        connection.close()


def healthy(address):
    connection = http.client.HTTPConnection(address.removeprefix("http://"), timeout=2)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


class Rig:
    def __init__(self, exe=RINGSERVE):
        self.exe = exe
        self.root = Path(tempfile.mkdtemp(prefix="rs-"))
        self.cluster = self.root / "cluster"
        self.env = dict(ENV)
        self.processes = {}
        self.commands = {}
        self.addresses = {}
        self.held = []
        self.cleanups = []
        self.before = []
        self.root.chmod(0o755)

    def address(self, name):
        """A loopback port that stays reserved, also while its node is down."""
        if name not in self.addresses:
            held = socket.socket()
            low = int(os.environ.get("PORTS", "0"))
            high = low and low + 999
            for _ in range(200):
                with contextlib.suppress(OSError):
                    held.bind(("127.0.0.1", random.randint(low, high)))
                    break
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.held.append(held)
            self.addresses[name] = f"127.0.0.1:{held.getsockname()[1]}"
        return self.addresses[name]

    def run(self, *args, check=True, timeout=120, cluster=True, exe=None):
        argv = [exe or self.exe, *map(str, args)]
        if cluster:
            argv += ["--cluster", str(self.cluster)]
        done = subprocess.run(
            argv, capture_output=True, text=True, timeout=timeout, env=self.env, cwd=self.root
        )
        if check and done.returncode:
            raise Broken(f"{' '.join(argv[1:])}: exit {done.returncode}: {done.stderr[-600:]}")
        return done

    def json(self, *args, **options):
        return json.loads(self.run(*args, "--json", **options).stdout)

    def plan(self, name, seed, hosts=("h1", "h2"), standby=(), settings="", extra="", layers=8):
        """Write stand-in weights, if they are new, and a plan for them."""
        model = self.root / "models" / f"v{seed}"
        if not model.exists():
            self.run("stand-in", model, "--layers", layers, "--seed", seed, cluster=False)
        each = layers // len(hosts)
        stages = ", ".join(
            f'{{ host = "{host}", layers = "{i * each}-{(i + 1) * each - 1}" }}'
            for i, host in enumerate(hosts)
        )
        path = self.root / f"{name}.toml"
        path.write_text(
            f'name = "m"\nmodel = "{model}"\n[stand_in]\n{settings or "load_s = 0"}\n{extra}\n'
            f'[[rings]]\nname = "east"\nstandby = {json.dumps(list(standby))}\nstages = [{stages}]\n'
        )
        return path

    def spawn(self, name, argv, **options):
        with open(self.root / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, argv)), stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                env=self.env, cwd=self.root, start_new_session=True, **options,
            )
        return self.processes[name]

    def log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def state(self, name):
        return self.root / "state" / name

    def node(self, role, name, *more, folder=None):
        self.commands[name] = [
            role, "--name", name, "--listen", self.address(name),
            "--cluster", folder or self.cluster, "--state-dir", self.state(name), *more,
        ]
        return self.start(name)

    def start(self, name, exe=None):
        return self.spawn(name, [exe or self.exe, *self.commands[name]])

    def stop(self, name, number=signal.SIGTERM, seconds=30):
        process = self.processes.pop(name)
        process.send_signal(number)
        try:
            return process.wait(seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            raise Broken(f"{name} did not stop") from None

    def boot(self, hosts=("h1", "h2"), gateways=("gw1",), loaders=("loader",), gateway_options=()):
        """As in the deployment guide: init, and then each node by itself."""
        self.run(
            "init", "--loaders", ",".join(map(self.address, loaders)),
            "--state-dir", self.state(loaders[0]),
        )
        for name in loaders:
            self.node("loader", name)
        for name in hosts:
            self.node("agent", name)
        for name in gateways:
            self.node("gateway", name, *gateway_options)
        self.joined(len(hosts) + len(gateways))

    def postgres(self, name="pg"):
        """Start a PostgreSQL server of this rig's own on loopback, and return a database's URL."""
        programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        data, port = self.root / name, self.address(name).split(":")[1]
        user = ["setpriv", "--reuid", "nobody", "--clear-groups"] if not os.geteuid() else []
        if not data.exists():
            data.mkdir()
            if user:
                shutil.chown(data, "nobody")
            made = [*user, programs / "initdb", "-D", data, "-U", "ringserve", "-A", "trust", "-N"]
            subprocess.run(made, check=True, capture_output=True, cwd="/")
        self.spawn(name, [*user, programs / "postgres", "-D", data, "-h", "127.0.0.1", "-p", port, "-k", ""])
        ready = [programs / "pg_isready", "-q", "-h", "127.0.0.1", "-p", port, "-U", "ringserve"]
        wait_for("PostgreSQL", lambda: not subprocess.run(ready).returncode)
        return f"postgresql://ringserve@127.0.0.1:{port}/postgres"

    def problems(self):
        status = self.status()
        return None if status is None else {each["kind"]: each["text"] for each in status["problems"]}

    def usage(self, by="tenant", *more):
        return self.json("usage", "--by", by, *more)

    def stop_all(self, names, number=signal.SIGTERM):
        for name in names:
            self.stop(name, number)

    def status(self):
        done = self.run("status", "--json", check=False)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def joined(self, count):
        def all_there():
            status = self.status()
            return status and sum(node["connected"] for node in status["nodes"]) >= count

        wait_for("the nodes to join", all_there)

    def up(self, *args, exe=None, wait=True):
        """Start `ringserve up`, and return its first gateway once it has written nodes.json."""
        listing = self.cluster / "nodes.json"
        process = self.spawn(
            "up", [exe or self.exe, "up", *args, "--port", 0, "--cluster", self.cluster]
        )
        if wait:
            wait_for("up", lambda: listing.exists() or process.poll() is not None, 120)
            if process.poll() is not None:
                raise Broken(f"up ended: {self.log('up')[-600:]}")
            return json.loads(listing.read_text())["gateways"][0]

    def ask(self, gateway="gw1", prompt="Hello", headers=None, **fields):
        body = {"model": "m", "prompt": prompt, "max_tokens": 8, "temperature": 0, **fields}
        return post(self.addresses.get(gateway, gateway), body, headers)

    def answer(self, gateway="gw1", **fields):
        """The text and the generation of one answer."""
        wait_for("a healthy gateway", lambda: healthy(self.addresses.get(gateway, gateway)))
        status, body = self.ask(gateway, **fields)
        if status != 200:
            raise Broken(f"a request got {status}: {body}")
        return body["choices"][0]["text"], int(body["system_fingerprint"].split("-")[1])

    def close(self):
        for step in self.before:
            step()
        for name, process in self.processes.items():
            process.send_signal(signal.SIGCONT)
            process.send_signal(signal.SIGINT if name.startswith("pg") else signal.SIGTERM)
        for process in self.processes.values():
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        for cleanup in reversed(self.cleanups):
            with contextlib.suppress(Exception):
                cleanup()
        for held in self.held:
            held.close()
        with contextlib.suppress(OSError, KeyError):
            cluster_id = json.loads((self.cluster / "cluster.json").read_text())["cluster_id"]
            for path in Path("/dev/shm").glob(f"ringserve-*{cluster_id}*"):
                path.unlink()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def main(scenario, exe=RINGSERVE):
    """`scenario(rig)` returns whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig(exe)
    try:
        shown, seen = scenario(rig)
        code, line = (1, f"BUG: {seen}") if shown else (0, f"ok: {seen}")
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"harness failed: {error}"
    finally:
        rig.close()
    print(line)
    sys.exit(code)
