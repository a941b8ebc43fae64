"""Shaped hosts, and what can be done to them. Each node has a network namespace with no way out."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
from commands import NINTH, OUTSIDE, RING, expect, load, note, placement, until

sys.path.append(str(OUTSIDE))
from node import descendants

HOSTS = [*RING, "h7", "h8"]
NODES = ["l", "g1", "g2", *HOSTS]
ROLES = {"l": "loader", "g": "gateway", "h": "agent"}
IP = {name: f"198.18.0.{number}" for number, name in enumerate(NODES, 2)}
holders, recorders, speeds, senders = {}, {}, {}, []
rng = random.Random()


def sh(text, on=None):
    enter = ["nsenter", f"--net=/proc/{holders[on].pid}/ns/net"] if on else []
    return subprocess.run([*enter, "sh", "-ec", text], check=True, capture_output=True, text=True)


def network():
    assert len(psutil.net_if_addrs()) <= 1 or "eth0" not in psutil.net_if_addrs(), "use unshare"
    sh("ip link set lo up; ip link add sw0 address 02:00:00:00:00:01 type bridge")
    sh("ip address add 198.18.0.1/24 dev sw0; ip link set sw0 up")
    for name in NODES:
        holders[name] = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{holders[name].pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        sh(f"ip link add p{name} type veth peer name eth0 netns {holders[name].pid}")
        sh(f"ip link set p{name} master sw0 up")
        sh(f"ip link set lo up; ip address add {IP[name]}/24 dev eth0; ip link set eth0 up", name)
        speed = speeds[name] = rng.choice(os.environ.get("LINKS", "2500mbit,10gbit").split(","))
        sh(f"tc qdisc add dev eth0 root tbf rate {speed} burst 256k latency 20ms", name)


def install(program):
    Path("bin/ringserve").unlink(missing_ok=True)
    Path("bin/ringserve").symlink_to(program)


def start(name):
    role = ROLES[name[0]]
    argv = ["nsenter", f"--net=/proc/{holders[name].pid}/ns/net", sys.executable]
    argv += [OUTSIDE / "node.py", f"node-{name}.jsonl", "0", "1", "0", "ringserve", role]
    argv += ["--name", name, "--listen", f"{IP[name]}:7400", "--state-dir", f"state/{name}"]
    if role != "loader":
        argv += ["--model-root", f"models/{name}"]
    if role == "gateway":
        argv += ["--api-keys", "keys.toml"]
    with open(f"{name}.log", "a") as log:
        recorders[name] = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)


def processes(name):
    found = []
    for pid in descendants(recorders[name].pid):
        with contextlib.suppress(psutil.Error):
            if (each := psutil.Process(pid)).status() != "zombie":
                found.append(each)
    return found


def titled(name, *words):
    """The node's processes whose title has one of these words."""
    found = []
    for each in processes(name):
        with contextlib.suppress(psutil.Error):
            if any(f"ringserve {word}" in " ".join(each.cmdline()) for word in words):
                found.append(each)
    return found


def own(name):
    """The agent, gateway or loader itself."""
    events = map(json.loads, Path(f"node-{name}.jsonl").read_text().splitlines())
    pid = [event["pid"] for event in events if event["what"] == "start"][-1]
    return [each for each in processes(name) if each.pid == pid]


def until_ended(name):
    pids = {each.pid for each in own(name)}
    while pids & {each.pid for each in processes(name)}:
        time.sleep(0.02)


def signal_all(found, number):
    for process in found:
        with contextlib.suppress(psutil.Error):
            process.send_signal(number)


def strike(name, number):
    signal_all(processes(name), number)


@contextlib.contextmanager
def down(*names, how="SIGKILL", whole=True):
    """Unless `whole`, only the node's own process is ended, and not what it started."""
    note("fault", what=f"{how} {' '.join(names)}", nodes=names)
    for name in names:
        Path("hold").write_text(how)
        os.rename("hold", f"node-{name}.jsonl.hold")
        if how == "SIGKILL":
            until_ended(name)
            if whole:
                strike(name, signal.SIGKILL)
    if whole:
        until("a stopped node's processes end", lambda: not any(map(processes, names)), 200)
    try:
        yield
    finally:
        for name in names:
            os.unlink(f"node-{name}.jsonl.hold")
        note("fault", what=f"back {' '.join(names)}")


@contextlib.contextmanager
def unplugged(*names):
    note("fault", what=f"unplug {' '.join(names)}")
    for name in names:
        sh(f"ip link set p{name} nomaster")
    try:
        yield
    finally:
        for name in names:
            sh(f"ip link set p{name} master sw0")
        note("fault", what=f"plug {' '.join(names)}")


@contextlib.contextmanager
def paused(name):
    note("fault", what=f"pause {name}")
    strike(name, signal.SIGSTOP)
    try:
        yield
    finally:
        strike(name, signal.SIGCONT)
        note("fault", what=f"wake {name}")


@contextlib.contextmanager
def cut(source, *targets):
    note("fault", what=f"cut {source} to {' '.join(targets)}")
    for target in targets:
        sh(f"ip neigh replace {IP[target]} lladdr 02:00:00:00:ff:ff dev eth0", source)
    try:
        yield
    finally:
        for target in targets:
            sh(f"ip neigh del {IP[target]} dev eth0", source)
        note("fault", what=f"heal {source}")


@contextlib.contextmanager
def lossless(name, may_refuse=False):
    """No request that is under way in this time may fail, but for a 429 before it begins.

    Where no ring is on its way, the manual also allows `no_ring` after `queue_s`: `may_refuse`.
    """
    began = time.time()
    try:
        yield
    finally:
        note("lossless", name=name, began=began, may_refuse=may_refuse)


def reset(name=None):
    """One of a node's connections to other nodes, or all of them."""
    name = name or rng.choice(NODES)
    lines = [line.split() for line in sh("ss -Htn state established", name).stdout.splitlines()]
    pairs = [line[2:4] for line in lines if not line[3].startswith("198.18.0.1:")]
    pairs = rng.sample(pairs, min(len(pairs), rng.choice([1, 3, 99])))
    note("fault", what=f"reset {name}", pairs=pairs)
    for near, far in pairs:
        sh(f"ss -K -tn src {near} dst {far}", name)


@contextlib.contextmanager
def resetting(mean_s):
    def loop():
        while not stop.wait(rng.expovariate(1 / mean_s)):
            reset()

    stop = threading.Event()
    (thread := threading.Thread(target=loop)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def traffic(rate=5, answer=70, flood=0):
    Path("enough").unlink(missing_ok=True)
    record = f"clients-{len(senders)}.jsonl"  # Long lines of two senders would mix.
    gateways = f"{IP['g1']}:7400,{IP['g2']}:7400"
    words = [
        NINTH / "traffic.py",
        record,
        gateways,
        rng.getrandbits(40),
        900,
        rate,
        answer,
    ]
    senders.append(subprocess.Popen([sys.executable, *map(str, words), str(flood)]))
    time.sleep(8)


def quiet():
    Path("enough").touch()
    until("every request ends", lambda: all(each.poll() is not None for each in senders), 300)


def must_load(weights, *options, **how):
    done = load(weights, *options, **how)
    expect("a sound load succeeds", not done["rc"], done)
    return done


def moved_from(host, seconds=60):
    return until("the ring moves", lambda: host not in (placement() or [host]), seconds)


def has_no_stage(host):
    until("a replaced host stops its stages", lambda: not titled(host, "stage", "orphan"), 20)


def scribble(name, kind, bytes_each=8, places=400, beyond=0.0):
    """Overwrite some of a node's kept memory where it is in use, past the share `beyond`."""
    seen, written = set(), 0
    for process in processes(name):
        for link in Path(f"/proc/{process.pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if (
                    f"memfd:ringserve-{kind}" in os.readlink(link)
                    and link.stat().st_ino not in seen
                ):
                    seen.add(link.stat().st_ino)
                    written += spoil(link, bytes_each, places, beyond)
    note("fault", what=f"scribble on {kind} of {name}", files=len(seen), written=written)


def spoil(path, bytes_each, places, beyond):
    with open(path, "r+b", buffering=0) as file:
        pages, at = [], 0
        with contextlib.suppress(OSError):
            while True:
                at = file.seek(at, os.SEEK_DATA)
                pages += range(at, at := file.seek(at, os.SEEK_HOLE), 4096)
        pages = pages[int(len(pages) * beyond) :]
        for page in rng.choices(pages, k=places) if pages else []:
            file.seek(page + rng.randrange(4096 - bytes_each))
            file.write(rng.randbytes(bytes_each))
    return places * bool(pages)


def kill(name, *words, most=99):
    found = titled(name, *words)
    found = rng.sample(found, min(most, len(found)))
    note("fault", what=f"kill {len(found)} {' '.join(words)} of {name}")
    signal_all(found, signal.SIGKILL)


def crash(name, seconds=1):
    with down(name, whole=False):
        time.sleep(seconds)


@contextlib.contextmanager
def stopped(what, found):
    note("fault", what=f"stop {what}", count=len(found))
    signal_all(found, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(found, signal.SIGCONT)
        note("fault", what=f"continue {what}")


@contextlib.contextmanager
def repeating(what, step):
    def loop():
        while not stop.is_set():
            step()

    note("fault", what=what)
    stop = threading.Event()
    (thread := threading.Thread(target=loop)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        note("fault", what=f"end of {what}")


def stuttering(name, off_s, on_s):
    def step():
        found = processes(name)
        signal_all(found, signal.SIGSTOP)
        time.sleep(off_s)
        signal_all(found, signal.SIGCONT)
        time.sleep(on_s)

    return repeating(f"{name} stops for {off_s} s, and runs for {on_s} s", step)


def flapping(name, off_s, on_s):
    def step():
        sh(f"ip link set p{name} nomaster; sleep {off_s}; ip link set p{name} master sw0")
        time.sleep(on_s)

    return repeating(f"{name}'s port is down for {off_s} s, and up for {on_s} s", step)


@contextlib.contextmanager
def changed(what, do, undo, on=None):
    note("fault", what=what)
    sh(do, on)
    try:
        yield
    finally:
        sh(undo, on)
        note("fault", what=f"end of {what}")


def throttled(name, rate, queue="latency 20ms"):
    """What the switch sends to the node."""
    add = f"tc qdisc add dev p{name} root tbf rate {rate} burst 32k {queue}"
    return changed(f"{name} receives {rate}, {queue}", add, f"tc qdisc del dev p{name} root")


def small_packets(name):
    off = f"tc qdisc add dev p{name} root tbf rate 10gbit burst 1200 latency 20ms"
    return changed(f"{name} gets no large packet", off, f"tc qdisc del dev p{name} root")


@contextlib.contextmanager
def full(*names):
    note("fault", what=f"fill {' '.join(names)}")
    for name in names:
        sh(f"cat /dev/zero > state/{name}/filler || true")
    try:
        yield
    finally:
        for name in names:
            Path(f"state/{name}/filler").unlink(missing_ok=True)
        note("fault", what=f"free {' '.join(names)}")
