"""One directed run on loopback, under uneven load, and then its verdict. See README.md.

directed.py CASE FOLDER SEED PORT [OPTION...]
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import psutil

HERE = Path(__file__).resolve().parent
HOSTS, GATEWAYS = ["h1", "h2", "h3", "h4"], ["g1", "g2"]
RINGS = {"a": ["h1", "h2", "h1"], "b": ["h3", "h4", "h4", "h3"]}


def append(file, **what):
    with open(file, "a") as record:
        print(json.dumps(what), file=record)


def event(node, what, **more):
    append("node-directed.jsonl", what=what, at=time.time(), node=node, **more)


def note(**what):
    append("operator.jsonl", **what, end=time.time())


def expect(that, held, **evidence):
    note(do="expect", that=that, held=bool(held), **evidence)


def must(*words, **options):
    command = [*map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def run(*words):
    """The command's JSON, or None if it failed."""
    command = ["ringserve", *map(str, words), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=400)
    if done.returncode:
        print(time.time(), *command, done.stderr[-400:].strip(), flush=True)
        return None
    return json.loads(done.stdout)


def wait_for(what, get, seconds=90):
    until = time.time() + seconds
    while not (got := get()):
        if time.time() > until:
            raise TimeoutError(what)
        time.sleep(0.2)
    return got


def spawn(log, script, *words):
    with open(log, "a") as file:
        command = [sys.executable, HERE / script, *map(str, words)]
        child = subprocess.Popen(command, stdout=file, stderr=file)
    cleanup.callback(child.wait)
    cleanup.callback(child.terminate)
    return child


def strike(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def freeze(name, processes, seconds):
    event(name, "pause node")
    strike(processes, signal.SIGSTOP)
    time.sleep(seconds)
    strike(processes, signal.SIGCONT)


def install(name, program):
    link = Path("bin", name)
    link.unlink(missing_ok=True)
    link.symlink_to(program)


def processes_of(name):
    """The node and its stages."""
    return keepers[name].children(recursive=True)


@contextlib.contextmanager
def down(*names, how="SIGKILL"):
    for name in names:
        Path("hold").write_text(how)
        Path("hold").rename(f"node-{name}.jsonl.hold")
    time.sleep(0.3)
    wait_for(f"{names} to end", lambda: not any(alive(processes_of(each)) for each in names))
    yield
    for name in names:
        Path(f"node-{name}.jsonl.hold").unlink()


def alive(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.status() != psutil.STATUS_ZOMBIE:
                return True
    return False


class Database:
    """A PostgreSQL server in state/db. As root, it runs as the user `postgres`."""

    def __init__(self, port):
        self.port, self.url = port, f"postgresql://ringserve@127.0.0.1:{port}/postgres"
        self.bin = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.user = None if os.getuid() else "postgres"
        Path("state/db").mkdir(0o700)
        if self.user:
            shutil.chown("state/db", self.user)
        must(self.bin / "initdb", "-A", "trust", "-U", "ringserve", "state/db", user=self.user)
        self.start()
        cleanup.callback(self.kill)

    def start(self):
        command = [self.bin / "postgres", "-Dstate/db", "-h127.0.0.1", f"-p{self.port}", "-k", ""]
        with open("db.log", "a") as log:
            self.server = psutil.Popen(command, user=self.user, stderr=log)
        wait_for("the database", lambda: self.ask("SELECT 1"))

    def processes(self):
        strike([self.server], signal.SIGSTOP)  # It must start no more.
        return [self.server, *self.server.children()]

    def kill(self):
        if self.server.poll() is None:
            strike(processes := self.processes(), signal.SIGKILL)
            self.server.wait()
            wait_for("the database to end", lambda: not alive(processes))

    def ask(self, query):
        command = [self.bin / "psql", "-XAtc", query, self.url]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()


def store_of(loader):
    return ["--state-dir", f"state/{loader}", *(["--store", database.url] if database else [])]


def share_credentials(pause_s=0):
    for name in rng.sample(HOSTS + GATEWAYS, 6):
        role = "agent" if name in HOSTS else "gateway"
        must(
            "ringserve", "credentials", "export", f"cluster/{name}", "--role", role, "--name", name
        )
        time.sleep(rng.uniform(0, pause_s))


def start_nodes():
    addresses = [f"127.0.0.1:{args.port + index}" for index in range(8)]
    listen = dict(zip(["l1", "l2", *GATEWAYS, *HOSTS], addresses, strict=True))
    must("ringserve", "init", "--loaders", ",".join(map(listen.get, loaders)), *store_of("l1"))
    share_credentials()
    for name in loaders + GATEWAYS + HOSTS:
        own = ["--state-dir", f"state/{name}", "--cluster", f"cluster/{name}"]
        if name in loaders:
            words = ["loader", *store_of(name)]
        elif name in GATEWAYS:
            words = ["gateway", *own, "--api-keys", "keys.toml"]
            words += ["--grace-s", "0.5"] * (args.case == "stock")
        else:
            words = ["agent", *own]
        # A key may be forgotten if the store loses it while its gateways are away.
        calm = args.calm or (args.case == "journal" and name in GATEWAYS)
        install(name, args.old or args.new)
        words = [f"bin/{name}", *words, "--name", name, "--listen", listen[name]]
        record, fault_s = f"node-{name}.jsonl", 0 if calm else args.seconds - 10
        keeper = spawn(f"{name}.log", "node.py", record, args.seed, 50, fault_s, *words)
        keepers[name] = psutil.Process(keeper.pid)
    return ",".join(map(listen.get, GATEWAYS))


def draw_ring(hosts):
    cuts = [0, *sorted(rng.sample(range(1, 12), len(hosts) - 1)), 12]
    return [(host, f"{cuts[index]}-{cuts[index + 1] - 1}") for index, host in enumerate(hosts)]


class Plan:
    """The plan of the cases that have no random operator."""

    def __init__(self):
        self.rings = {name: draw_ring(hosts) for name, hosts in RINGS.items()}
        self.weights, self.generation, self.ever = 0, 0, {}

    def places(self):
        rings = self.rings.items()
        return {f"{r} {i}": host for r, stages in rings for i, (host, _) in enumerate(stages)}

    def write(self):
        text = f'name = "m"\nmodel = "v{self.weights}"\n'
        text += "[stand_in]\nbatch_ms = 1.0\nrow_us = 5.0\nload_s = 1\n"
        text += "[reload]\ndrain_s = 20\nplace_s = 40\n"
        text += f"[limits]\nsessions = {rng.randint(2000, 4000)}\n"
        for ring, stages in self.rings.items():
            text += f'[[rings]]\nname = "{ring}"\nstages = [\n'
            text += "".join(f'{{ host = "{h}", layers = "{span}" }},\n' for h, span in stages)
            text += "]\n"
        Path("plan.toml").write_text(text)
        self.ever.update(self.places())
        return {"began": time.time(), "weights": self.weights, "places": self.ever}

    def load(self):
        self.weights, self.ever = self.weights % 4 + 1, {}
        self.known = self.write()
        saved = run("load", "plan.toml", "--force", "--no-wait")
        note(do="load", complete=False, **saved, **self.known)
        done = wait_for("a load", lambda: run("load", "plan.toml"))
        note(do="complete", complete=True, **done, **self.known)
        self.generation = done["generation"]

    def amend(self):
        self.write()
        note(do="amend", generation=self.generation, **self.known)
        done = wait_for("an amendment", lambda: run("load", "plan.toml", "--amend"))
        expect("an amendment keeps its generation", done["generation"] == self.generation)

    def ready(self):
        stages = (run("status") or {}).get("stages", [])
        return stages and all(each["state"] == "ready" for each in stages)


@contextlib.contextmanager
def drained(host):
    wait_for("a drain", lambda: run("drain", "--host", host))
    began, before = time.time(), run("usage")
    yield
    since = run("usage", "--since", f"{began:.3f}")
    note(do="drained", host=host, began=began, before=before, after=run("usage"), since=since)
    wait_for("an undrain", lambda: run("undrain", "--host", host))


def turns(steps, least_s, most_s):
    """Every step once, and then more of them while the traffic lasts."""
    order = rng.sample(steps, len(steps))
    while order or time.time() < until - 15:
        time.sleep(rng.uniform(least_s, most_s))
        yield order.pop() if order else rng.choice(steps)


def postgres():
    steps = [("leader", 0), ("leader", 0), ("leader", 4), ("leader", 8), ("both", 0)]
    for what, pause_s in turns([*steps, ("db", 0), ("db", 0), ("db", 3), ("db", 18)], 3, 8):
        leader = json.loads(database.ask("SELECT row_to_json(leader) FROM leader"))
        leader = next(each for each in loaders if each in leader.values())
        if pause_s and what == "db":
            freeze("db", database.processes(), pause_s)
        elif pause_s:
            freeze(leader, processes_of(leader), pause_s)
        else:
            with down(*[leader] * (what != "db")):
                if what != "leader":
                    database.kill()
                time.sleep(rng.uniform(0.5, 5))
                if what != "leader":
                    database.start()
        event("store", f"{'paused' if pause_s else 'killed'} {what}")


@contextlib.contextmanager
def store_down(*others):
    with down(*loaders, *others):
        if database:
            database.kill()
        yield Path("state/db" if database else "state/l1")
        if database:
            database.start()


def keep_copy(folder):
    must("tar", "-cSf", f"{folder}.tar", folder)


def put_back(folder):
    shutil.rmtree(folder)
    must("tar", "-xpf", f"{folder}.tar")


def lose(*parts):
    """Call with the loaders down."""
    tables = {"journal": "leader|journal|snapshots", "keys": "keys.*", "ledger": "usage_.*"}
    for part in parts:
        if database:
            query = f"SELECT tablename FROM pg_tables WHERE tablename ~ '^({tables[part]})$'"
            database.ask(f"DROP TABLE {', '.join(database.ask(query).split())}")
        for file in Path("state/l1").glob(f"{part}.sqlite*"):
            file.unlink()
    if "journal" in parts:
        must("ringserve", "recover", "--name", "l1", *store_of("l1"))


def collected():
    """A time before which the ledger has every answer, or None if a host is silent."""
    began, report = time.time(), run("usage")
    return began if report and not any("did not" in gap for gap in report["gaps"]) else None


def journal():
    # The ledger goes early, so that later generations are held to their exact rows.
    for step in [*rng.sample(["old", "all", "ledger"], 3), "journal", "journal keys"]:
        time.sleep(rng.uniform(2, 5))
        kept = 0
        if step == "old":
            kept = wait_for("every host's usage", collected)
            with store_down() as folder:
                keep_copy(folder)
            time.sleep(rng.uniform(12, 20))
            with store_down() as folder:
                went_down = time.time()
                put_back(folder)
        else:
            with down(*loaders, *["g1"] * (step == "all")):
                went_down = time.time()
                lose(*(["journal", "keys", "ledger"] if step == "all" else step.split()))
                if step == "all":
                    shutil.rmtree("state/g1")
        event("store", f"store: {step}")
        wait_for("the recovery", lambda: run("recover", "--yes"))
        wait_for("the loader", lambda: run("usage"))
        if "journal" not in step:
            event("store", "lost ledger", kept=kept, down=went_down)
        time.sleep(6)
    wait_for("every host's usage", collected)
    write_off("the store was lost")


def folders():
    for name in HOSTS + GATEWAYS:
        time.sleep(2)
        with down(name):
            keep_copy(f"state/{name}")
    steps = [(kind, old) for kind in (HOSTS, HOSTS, GATEWAYS) for old in (True, False)]
    for kind, old in turns(steps, 2, 6):
        lose_folder(rng.choice(kind), old)


def lose_folder(name, old=False):
    with down(name):
        (put_back if old else shutil.rmtree)(f"state/{name}")
    event(name, f"{'old' if old else 'wiped'} folder")
    # Rows may be lost with two hosts of a ring, so all report before the next one goes.
    wait_for("every host to report", all_reported)
    if name in HOSTS:
        time.sleep(5)
        event(name, "lost folder")
    else:
        # Only an operator can tell that a gateway's earlier run is not serving on another machine.
        write_off(f"gateway {name} lost power or its disk")


def write_off(cause):
    for gap in wait_for("the loader", lambda: run("usage"))["gap_details"]:
        if gap["cause"].startswith(cause) and not gap["accepted"]:
            wait_for(
                "a write-off", partial(run, "usage", "--accept", gap["id"], "--reason", "test")
            )


def all_reported():
    status = run("status")
    silent = not status or any("silent" in each["kind"] for each in status["problems"])
    return not silent and run("usage")


def rotation():
    while time.time() < until - 30:
        shutil.rmtree("cluster/stale", ignore_errors=True)
        shutil.copytree(".ringserve", "cluster/stale")
        for _ in range(3):
            time.sleep(rng.uniform(1, 4))
            must("ringserve", "credentials", "rotate", stderr=subprocess.DEVNULL)
            share_credentials(pause_s=1)
            event("operator", "step of rotation")
        time.sleep(2)
        wait_for("the loader", lambda: run("status"))
        expect("an old operator gets no answer", not run("status", "--cluster", "cluster/stale"))


def amendments():
    count = 0
    for step in turns(["move", "grow", "limits", "drain", "drain", "reload"], 1, 3):
        if step in ("drain", "reload"):
            with drained(host := rng.choice(HOSTS)):
                if step == "reload":
                    plan.load()
                with down("l1" if step == "reload" else host):
                    time.sleep(1)
                time.sleep(5)
                wait_for("the stages", plan.ready)
            continue
        # Each ring keeps to one pair of hosts, so that a drain always leaves another.
        pair, count = rng.choice([HOSTS[:2], HOSTS[2:]]), count + 1
        if step == "move":
            plan.rings = {k: v for k, v in plan.rings.items() if v[0][0] not in pair}
        if step != "limits" and len(plan.rings) < 4:
            plan.rings[f"r{count}"] = draw_ring((rng.sample(pair, 2) * 2)[: rng.randint(2, 4)])
        plan.amend()


def stock():
    for how in turns(["SIGKILL", "SIGTERM"], 3, 8):
        with down(rng.choice(GATEWAYS), how=how):
            pass


def upgrade():
    """Every node stops, and starts again as the new release on what the old one stored."""
    time.sleep(20)
    plan.load()
    time.sleep(10)
    with down(*loaders, *GATEWAYS, *HOSTS, how="SIGTERM"):
        for name in [*loaders, *GATEWAYS, *HOSTS, "ringserve"]:
            install(name, args.new)
    event("operator", "upgraded")
    wait_for("the stages", plan.ready)
    time.sleep(10)
    plan.load()
    expect("the traffic outlasted the upgrade", time.time() < until)


CASES = {f.__name__: f for f in (postgres, journal, folders, rotation, amendments, stock, upgrade)}

parser = argparse.ArgumentParser()
parser.add_argument("case", choices=CASES)
parser.add_argument("folder", type=Path)
parser.add_argument("seed", type=int)
parser.add_argument("port", type=int, help="the first of nine")
parser.add_argument("--seconds", type=float, help="of traffic: 120, or 180 for an upgrade")
parser.add_argument("--rate", type=float, default=8, help="conversations a second")
parser.add_argument("--calm", action="store_true", help="no random faults, and none may fail")
parser.add_argument("--postgres", action="store_true", help="with two loaders")
parser.add_argument("--old", type=os.path.abspath, help="the program to upgrade from")
parser.add_argument("--new", type=os.path.abspath, default=shutil.which("ringserve"))
args = parser.parse_args()
if (args.case == "upgrade") != bool(args.old):
    parser.error("--old and the case `upgrade` go together")
if args.calm and args.case not in ("rotation", "amendments"):
    parser.error("this case has no calm form")
args.seconds = args.seconds or (180 if args.old else 120)
rng, keepers = random.Random(args.seed), {}
args.folder.mkdir()
os.chdir(args.folder)
for name in ("bin", "state", "cluster"):
    Path(name).mkdir()
install("ringserve", args.old or args.new)
os.environ["PATH"] = f"{Path('bin').resolve()}:{os.environ['PATH']}"
os.environ["RINGSERVE_CLUSTER"] = ".ringserve"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
for seed in range(1, 5):
    must("ringserve", "stand-in", f"v{seed}", "--layers", 12, "--seed", seed)
keys = (f'{t} = "sk-{t}-0123456789abcdef0123456789"\n' for t in ("big", "mid", "small"))
Path("keys.toml").write_text("".join(keys))

with contextlib.ExitStack() as cleanup:
    database = Database(args.port + 8) if args.postgres or args.case == "postgres" else None
    loaders = ["l1", "l2"] if database else ["l1"]
    gateways = start_nodes()
    operate = ["operator.log", "operate.py", ".", Path.cwd(), args.seed]
    plan, workers = None, []
    if args.calm or args.case in ("amendments", "upgrade"):
        (plan := Plan()).load()
    else:
        workers.append(spawn(*operate, args.seconds, "changes"))
    time.sleep(6)
    began, until = time.time(), time.time() + args.seconds
    traffic = ["--gateways", gateways, "--seed", args.seed, "--seconds", args.seconds]
    traffic += ["--rate", args.rate, *["--stock"] * (args.case == "stock")]
    workers.append(spawn("clients.log", "clients.py", "clients.jsonl", *traffic))
    CASES[args.case]()
    expect("the clients and the operator ran to their end", not any(w.wait() for w in workers))
    if args.calm:
        note(do="lossless", began=began)
    time.sleep(10)
    since = f"{time.time():.0f}"
    if plan:
        note(do="settled", generation=plan.generation, amended=plan.places())
    expect("the last load and the usage report succeed", not spawn(*operate, 0, "usage").wait())
    later = run("usage", "--since", since)
    expect("a report of a later time is complete", later and later["complete"], report=later)
calm = ["--calm"] * args.calm
sys.exit(subprocess.run([sys.executable, HERE / "judge.py", ".", *calm]).returncode)
