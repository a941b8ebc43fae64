"""One directed run on shaped hosts: one ring of 12 stages on six hosts, two spares, two gateways.

unshare --net python shaped.py CASE FOLDER SEED PROGRAM [PROGRAM_OF_0.4.0]
Each node has a network namespace of its own, with no name and no way out. It needs root.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from common import (
    HERE,
    OUTSIDE,
    RING,
    cli,
    conclude,
    expect,
    load,
    note,
    placement,
    plan,
    replace,
    report,
    until,
)

HOSTS = [*RING, "h7", "h8"]
NODES = ["l", "g1", "g2", *HOSTS]
ROLES = {"l": "loader", "g": "gateway", "h": "agent"}
IP = {name: f"198.18.0.{number}" for number, name in enumerate(NODES, 2)}
holders, keepers, senders = {}, {}, []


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
        speed = rng.choice(["1gbit", "2500mbit", "10gbit"])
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
        keepers[name] = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)


def processes(name):
    found = psutil.Process(keepers[name].pid).children(recursive=True)
    with contextlib.suppress(psutil.Error):
        for each in found[:]:
            if each.status() == "zombie":
                found.remove(each)
    return found


def strike(name, number):
    for process in processes(name):
        with contextlib.suppress(psutil.Error):
            process.send_signal(number)


@contextlib.contextmanager
def down(*names, how="SIGKILL"):
    note("fault", what=f"{how} {' '.join(names)}", nodes=names)
    for name in names:
        Path("hold").write_text(how)
        os.rename("hold", f"node-{name}.jsonl.hold")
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
    gateways = f"{IP['g1']}:7400,{IP['g2']}:7400"
    words = [HERE / "traffic.py", "clients.jsonl", gateways, rng.getrandbits(40), 900, rate, answer]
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
    def gone():
        with contextlib.suppress(psutil.Error):
            return not any("ringserve stage" in " ".join(p.cmdline()) for p in processes(host))

    until("a replaced host stops its stages", gone, 15)


def resets():
    must_load(1)
    traffic(rate=7)
    with lossless("resets"), resetting(2.5):
        time.sleep(50)
    with lossless("resets in a reload"), resetting(2.5):
        must_load(2)
    with lossless("many resets"), resetting(0.4):
        time.sleep(20)


def live():
    must_load(1)
    traffic()
    for old, new in ("h3", "h7"), ("h1", "h3"), ("h6", "h1"):
        with lossless(f"replace {old}"):
            replace(old, new)
            has_no_stage(old)
    with lossless("replace the head under resets"), resetting(2):
        replace("h3", "h6")
    with lossless("replace in a reload"):
        load(2, "--keep-hosts", wait=False, standby=())
        time.sleep(rng.uniform(0, 6))
        replace(rng.choice(["h6", "h2", "h1"]), "h8")
        until("the reload ends", placement, 200)


def standby():
    must_load(1)
    traffic(rate=4)
    with lossless("a short pause"), paused("h2"):
        time.sleep(3)
    time.sleep(8)
    expect("a short pause costs no move", "h2" in (placement() or ["h2"]))
    with lossless("the head wakes late"):
        with paused("h1"):
            moved_from("h1")
            time.sleep(12)
        has_no_stage("h1")
        replace("h7", "h1")
    with lossless("a host wakes late with no loader"):
        host = rng.choice(RING[1:])
        with contextlib.ExitStack() as loader:
            with unplugged(host), paused(host):
                moved_from(host)
                time.sleep(8)
                loader.enter_context(down("l"))
            has_no_stage(host)
        time.sleep(6)
        replace("h7", host)
    with lossless("the head dies, and the loader in the move"), down("h1"):
        time.sleep(rng.uniform(1, 6))
        with down("l"):
            time.sleep(1)
        moved_from("h1")
        time.sleep(10)
    time.sleep(4)


def cuts():
    must_load(1)
    traffic(rate=4)
    for host in "h1", rng.choice(RING[1:5]), "h6":
        with lossless(f"{host} hears, but is not heard"):
            with cut(host, *(name for name in NODES if name != host)):
                moved_from(host)
                time.sleep(5)
            has_no_stage(host)
            replace("h7", host)
    with lossless("only the loader loses a host"), cut("h3", "l"):
        time.sleep(15)
    with lossless("one link is cut for 15 s", may_refuse=True):
        with cut("h3", "h4"):
            time.sleep(15)
        time.sleep(10)
    with lossless("one gateway loses the head for 15 s", may_refuse=True):
        with cut("g1", "h1"):
            time.sleep(15)
        time.sleep(10)


def handover():
    """A fault strikes while a live host's answers are still finishing there."""
    must_load(1, standby=("h8",), more="[reload]\ndrain_s = 25\n")
    traffic(rate=4, answer=120)
    note("named", host="h8")
    for victim in rng.sample(["old", "new", "other", "l", "g1", "old"], 6):
        used = until("the ring is whole", placement, 90)
        old_host = rng.choice([used[0], used[0], used[5], used[-1]])
        new_host = rng.choice([host for host in [*RING, "h7"] if host not in used])
        other = rng.choice([host for host in used if host != old_host])
        name = {"old": old_host, "new": new_host, "other": other}.get(victim, victim)
        fault = rng.choice([down, down, paused, unplugged]) if name[0] == "h" else down
        with lossless(f"{old_host} to {new_host}, and {name} is {fault.__name__}"):
            cli("replace", old_host, "--with", new_host, "--no-wait")
            time.sleep(rng.choice([1, 3.5, 5, 8]))
            with fault(name):
                time.sleep(rng.choice([1, 4, 10]))
            time.sleep(6)
            used = until("the ring is whole", placement, 90)
            if "h8" in used:
                replace("h8", next(host for host in [*RING, "h7"] if host not in used))


def restore():
    erase("*.sqlite*")
    for file in Path("copy").iterdir():
        shutil.copy(file, "state/l")


def forgotten():
    """The journal forgets moves, while the host that they left still has its stages."""
    must_load(1, standby=("h7", "h8"), more="[reload]\ndrain_s = 20\n")
    note("named", host="h8")
    traffic(rate=3, answer=40)
    expect("backup succeeds", not cli("backup", "copy")["rc"])
    for host in rng.sample(["h1", rng.choice(RING[1:])], 2):
        with lossless(f"{host} wakes as the journal forgets its move"):
            with contextlib.ExitStack() as loader, unplugged(host), paused(host):
                moved = moved_from(host) and placement()
                time.sleep(3)
                loader.enter_context(down("l"))
                restore()
            has_no_stage(host)
            time.sleep(8)
            until("the move stays in force", lambda: placement() == moved, 30)  # noqa: B023
        caught_up(host)
    with lossless("the journal forgets a live move in its drain"):
        cli("replace", "h7", "--with", "h1", "--no-wait")
        time.sleep(rng.uniform(3, 7))
        with down("l"):
            restore()
        time.sleep(8)
        until("the ring is whole", placement, 90)
    with lossless("a load after all that"):
        must_load(2, more="[reload]\ndrain_s = 60\n")


def long():
    """Contexts of up to 30,000 tokens, whose replay takes longer than `stall_s`."""
    more = "[limits]\nstall_s = 20\n"
    must_load(1, more=more, cost=8)
    traffic(rate=0.5, flood=-12)
    with lossless("long prompts and resets"), resetting(3):
        time.sleep(45)
    with lossless("long contexts and a lost head"), down("h1"):
        moved_from("h1")
        time.sleep(40)
    with lossless("long contexts and a live move"):
        replace("h7", "h1")


def erase(pattern):
    for file in Path("state/l").glob(pattern):
        file.unlink()


def caught_up(name):
    until("usage is complete again", lambda: report(name).get("complete"), 40)


def ledger():
    must_load(1)
    traffic(answer=40)
    expect("backup succeeds", not cli("backup", "copy")["rc"])
    must_load(2)
    with down("g1"):
        time.sleep(2)
    time.sleep(8)
    report("1")
    with down("l"):
        restore()
    caught_up("2")
    must_load(3)
    replace("h1", "h7")
    report("3")
    with down("l", "g2"):
        erase("ledger.sqlite*")
        time.sleep(5)
    caught_up("4")
    with down("l"):
        shutil.rmtree("state/l")
        sh("ringserve recover --name l --state-dir state/l")
    caught_up("5")
    must_load(4, "--keep-hosts", standby=())
    with down("g1"):
        shutil.rmtree("state/g1")
    time.sleep(8)
    report("6")
    note("may lack")  # An answer may just have been waiting for its key.


def disks():
    """Single disks are lost, one after another. No report may lose what one has shown."""
    must_load(1)
    traffic(answer=40)
    for number, host in enumerate(["h1", "h6", "h3"]):
        report(f"{number}a")
        with lossless(f"{host} loses its disk"):
            with down(host):
                shutil.rmtree(f"state/{host}")
            time.sleep(8)
            until("the ring is whole", placement, 60)
            if "h7" in (placement() or []):
                replace("h7", host)
        report(f"{number}b")
    note("may lack")


def cache():
    more = "[limits]\ncache_rows = 30000\n"
    must_load(1, more=more, cost=2)
    traffic(rate=2, flood=80)
    with lossless("a full cache"):
        time.sleep(40)
    with lossless("a full cache and resets"), resetting(3):
        time.sleep(25)
    with lossless("a full cache and a live move"):
        replace(rng.choice(["h1", "h4"]), "h8")
    with lossless("a full cache and a lost host"), down("h5"):
        moved_from("h5")
        time.sleep(15)
    with lossless("a full cache and a reload"):
        must_load(2, "--keep-hosts", more=more, cost=2, standby=())


def proof():
    quick = "[reload]\nplace_s = 10\n"
    must_load(1)
    traffic(rate=3, answer=40)
    other = ["h8", *RING[1:]]

    def fails(name, named, **how):
        done = load(2, more=quick, **how)
        expect(f"a load fails by name: {name}", done["rc"] and named in str(done), done)

    def check_fails(name):
        done = cli("check", "plan.toml", "--hosts")
        expect(f"check fails too: {name}", done["rc"], done)

    with lossless("loads that cannot answer"):
        with cut("g2", "h8"):
            fails("one gateway cannot reach the head", "h8", hosts=other)
            check_fails("gateway")
        with cut("h6", "h8"):
            fails("the tail cannot reach the head", "h8", hosts=other)
            check_fails("tail")
        for node in "h4", "h7":
            os.rename(f"models/{node}/v2", f"models/{node}/away")
            shutil.copytree("v3", f"models/{node}/v2")
            fails(f"other bytes on {node}", node)
            check_fails(node)
            shutil.rmtree(f"models/{node}/v2")
            os.rename(f"models/{node}/away", f"models/{node}/v2")
    with lossless("a swap that cannot answer"), cut("g2", "h8"):
        done = load(2, more=quick + 'strategy = "swap"\n', hosts=other)
        expect("a swap that cannot answer fails", done["rc"], done)
    with lossless("a swap"):
        must_load(3, more='[reload]\nstrategy = "swap"\n')
        time.sleep(5)


def past():
    with open("clients.jsonl") as file:
        return [seen for seen in map(json.loads, file) if seen.get("done")]


def resend(what, earlier, must_answer):
    """By its own key if it had one, and else by its id."""
    for seen in rng.sample(earlier, min(30, len(earlier))):
        body = {k: v for k, v in seen["body"].items() if not k.startswith("stream")}
        key = seen["key"] or seen["id"]
        bearer = f"Bearer sk-{seen['tenant']}-0123456789abcdef0123456789"
        headers = {"Authorization": bearer, "Idempotency-Key": key}
        url = f"http://{IP['g1']}:7400/v1/{'chat/' * ('messages' in body)}completions"
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            answer = json.load(opener.open(request, timeout=120))
            choice = answer["choices"][0]
            text = choice.get("text", choice.get("message", {}).get("content"))
            same = answer["id"] == seen["id"] and text == seen["text"]
            other = answer["id"] != seen["id"] and key != seen["id"] and must_answer is None
            expect(what, same or other, key, seen["id"], answer["id"], text == seen["text"])
            note("resent", id=answer["id"], body=body, tenant=seen["tenant"])
        except urllib.error.HTTPError as error:
            short = key == seen["id"] and old  # The changelog says that such an id gets 410.
            expect(
                what, error.code == 410 and (short or not must_answer), key, error.read().decode()
            )


def ask(tenant, body, key=None, gateway="g1", path="v1/completions"):
    headers = {"Authorization": f"Bearer sk-{tenant}-0123456789abcdef0123456789"}
    headers |= {"Idempotency-Key": key} if key else {}
    data = body and json.dumps(body).encode()
    request = urllib.request.Request(f"http://{IP[gateway]}:7400/{path}", data, headers)
    try:
        reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, None, 120
        )
    except urllib.error.HTTPError as error:
        reply = error
    text = reply.read().decode()
    if reply.status == 200 and body:
        note("resent", id=json.loads(text)["id"])
    return reply.status, json.loads(text) if body else text


def tenants():
    """What one tenant can see of another, limits through two gateways, and repeated commands."""
    must_load(1)
    body = {"prompt": " w1" * 200, "max_tokens": 5, "ignore_eos": True}

    def cached(*words, **how):
        return ask(*words, **how)[1]["usage"]["prompt_tokens_details"]["cached_tokens"]

    first = ask("big", body)[1]
    expect("a tenant finds its cache", cached("big", body, gateway="g2"))
    expect("another tenant does not", not cached("mid", body))
    expect("nor does another salt", not cached("big", body | {"cache_salt": "x"}))
    status, stolen = ask("small", body, first["id"])
    expect("an id is refused to another tenant", status != 200, status, stolen)
    lines = [each for each in report("1")["requests"] if each["id"] == first["id"]]
    expect("and its bill stays", [each["tenant"] for each in lines] == ["big"], lines)
    for field, value in ("regex", "a"), ("lora_path", "x"), ("max_token", 3), ("top_k", 4):
        status, reply = ask("big", body | {field: value})
        expect("a field is refused by name", status == 400 and field in str(reply), reply)
    key = 'key = "sk-mid-0123456789abcdef0123456789"'
    kept = [line for line in Path("keys.toml").read_text().splitlines() if "mid" not in line]
    Path("keys.toml").write_text("\n".join([*kept, f"mid = {{ {key}, sessions = 3 }}"]))
    time.sleep(3)
    with ThreadPoolExecutor(20) as pool:
        jobs = [("mid", body | {"max_tokens": 100}, None, f"g{n % 2 + 1}") for n in range(20)]
        statuses = [status for status, _ in pool.map(lambda job: ask(*job), jobs)]
    expect(
        "a limit holds through all gateways", sorted(statuses) == [200] * 3 + [429] * 17, statuses
    )
    metrics = ask("mid", None, path="metrics")[1]
    others = [line for line in metrics.splitlines() if '"big"' in line]
    expect("metrics name no other tenant", '"mid"' in metrics and not others, others)
    Path("keys.toml").write_text("\n".join([*kept, f"mid = {{ {key} }}"]))
    time.sleep(3)
    traffic(rate=2, answer=20)
    with lossless("repeated and mistaken commands"):
        for old_host, new_host in ("h2", "h2"), ("h2", "h9"), ("h9", "h8"):
            done = cli("replace", old_host, "--with", new_host)
            expect("a mistaken replace is refused", done["rc"], old_host, new_host, done)
        replace("h2", "h4")
        replace("h2", "h4")
        replace("h1", "h6")
        must_load(2)
        once = cli("rollback", "--keep-hosts")
        note("load", generation=once["generation"], weights=1, places=[], began=0)
        expect("a second rollback joins", cli("rollback")["generation"] == once["generation"])
        note("named", host="h8")
        plan(1, hosts=["h8", "h3", "h2", "h4", "h5", "h6"])
        done = cli("load", "plan.toml", "--amend")
        expect("an amendment moves three hosts", not done["rc"], done)
        expect("as planned", placement()[::2] == ["h8", "h3", "h2", "h4", "h5", "h6"])


def upgrade():
    must_load(1, standby=())
    traffic(answer=30)
    must_load(2, standby=())
    time.sleep(10)
    quiet()
    time.sleep(6)
    report("old")
    before = cli("history")
    with down("l", how=rng.choice(["SIGTERM", "SIGKILL"])):
        traffic(answer=30)  # Its usage is still on the hosts at the upgrade.
        quiet()
        with down("g1", "g2", *HOSTS, how="SIGTERM"):
            note("upgraded")
            install(new)
    until("the stored load serves again", placement, 60)
    time.sleep(3)
    after = cli("history")
    expect("the history is whole", len(after["loads"]) == len(before["loads"]), before, after)
    report("new")
    earlier = past()
    resend("an old id or key gets its answer", [s for s in earlier if s["generation"] == 2], True)
    resend("or 410", [s for s in earlier if s["generation"] == 1], False)
    traffic(answer=30)
    with lossless("a move of a stored load"):
        replace("h1", "h7")
    with lossless("a rollback to a stored load"):
        note("load", generation=3, weights=1, places=[h for h in RING for _ in "ab"], began=0)
        expect("rollback succeeds", not cli("rollback")["rc"])


def copies():
    """Every disk is put back at once, so that a generation's number returns."""
    must_load(1)
    with down(*NODES, how="SIGTERM"):
        sh("cp -a state state.copy; cp -a .ringserve cluster.copy")
    until("the stored load serves again", placement, 60)
    must_load(2)
    traffic(answer=20)
    quiet()
    earlier = past()
    with down(*NODES, how="SIGTERM"):
        sh("rm -r state .ringserve; mv state.copy state; mv cluster.copy .ringserve")
        os.rename("clients.jsonl", "forgotten-clients")
    until("the stored load serves again", placement, 60)
    note("copied back")
    must_load(3)
    resend("an id has one answer", earlier, None)
    traffic(answer=20)


def chaos():
    spares = ("h7", "h8")
    must_load(1, standby=spares)
    traffic(rate=4, answer=50)
    end = time.time() + 170

    def operate():
        while time.time() < end:
            time.sleep(rng.uniform(3, 12))
            used = placement() or []
            free = [host for host in HOSTS if host not in used]
            if used and rng.random() < 0.6:
                note("named", host=(new := rng.choice(free)))
                cli("replace", rng.choice(used), "--with", new)
            else:
                hosts = rng.sample(HOSTS, 8)
                load(rng.randint(1, 4), hosts=hosts[:6], standby=hosts[6:])

    for host in HOSTS:
        note("named", host=host)
    (thread := threading.Thread(target=operate)).start()
    with lossless("chaos", may_refuse=True), resetting(4):
        while time.time() < end:
            with rng.choice([down, paused, unplugged])(rng.choice(["l", *HOSTS])):
                time.sleep(rng.choice([0.5, 2, 5, 12, 20]))
            time.sleep(rng.uniform(3, 15))
    thread.join()
    until("the ring is whole", placement, 200)


case, folder, seed, new, *old = sys.argv[1:]
rng = random.Random(seed)
os.makedirs(f"{folder}/bin")
os.chdir(folder)
install(old[0] if old else new)
os.environ["PATH"] = f"{Path.cwd()}/bin:{os.environ['PATH']}:/usr/sbin"
os.environ["RINGSERVE_CLUSTER"] = ".ringserve"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
network()
for version in 1, 2, 3, 4:
    sh(f"ringserve stand-in v{version} --layers 12 --seed {version}")
for node in NODES:
    sh(f"mkdir -p models/{node}; cp -r v1 v2 v3 v4 models/{node}")
keys = (f'{t} = "sk-{t}-0123456789abcdef0123456789"\n' for t in ("big", "mid", "small"))
Path("keys.toml").write_text("".join(keys))
sh(f"ringserve init --loaders {IP['l']}:7400 --state-dir state/l")
try:
    for node in NODES:
        start(node)
    until("the nodes join", lambda: len(cli("status").get("nodes", [])) >= len(NODES) - 1, 60)
    note("named", host="h7")
    globals()[case]()
    quiet()
    time.sleep(6)
    conclude()
finally:
    for process in [*keepers.values(), *senders]:
        process.terminate()
        process.wait()
