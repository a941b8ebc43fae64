"""One directed run on shaped hosts: one ring of 12 stages on six hosts, two spares, two gateways.

unshare --net --mount python shaped.py CASE FOLDER SEED PROGRAM [PROGRAM_OF_0.5.0]
It needs root.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import hosts as h
from commands import (
    RING,
    accept_gaps,
    cli,
    compare_exports,
    conclude,
    expect,
    finish,
    load,
    note,
    placement,
    replace,
    report,
    rollback,
    until,
)
from hosts import HOSTS, IP, NODES, crash, down, kill, lossless, must_load, rng, scribble, traffic

SPARE_SOON = "[limits]\nspare_after_s = 8\n"
exporters = []


def begin(rate=5, answer=70, flood=0, **how):
    must_load(1, **how)
    start_exports()
    traffic(rate, answer, flood)


def start_exports():
    command = [sys.executable, Path(__file__).with_name("commands.py"), "keep_exporting"]
    exporters.append(subprocess.Popen(command))


def whole():
    return until("the ring is whole", placement, 200) or RING


@contextlib.contextmanager
def step(name, settle=6, moves=None, **how):
    """No request may fail. `moves` is False if no host may be left, or the only one that may."""
    before = whole()
    with lossless(name, **how):
        yield before
        time.sleep(settle)
        after = whole()
    left = sorted(set(before) - set(after))
    note("step", name=name, left=left, problems=cli("status").get("problems"))
    if moves is not None:
        expect("only a sick host is left", set(left) <= {moves}, name, left)


def spare():
    """Wait until a host that was left has become the standby."""

    def ready():
        problems = cli("status").get("problems", [{"kind": "unknown"}])
        return all(each["kind"] in ("latency_missed", "requests_refused") for each in problems)

    until("no problem is left", ready, 60)


def kept():
    begin(rate=6)
    for host in "h3", "h1", "h6":
        with step(f"a stage of {host} is killed", moves=False):
            kill(host, "stage", most=1)
    for host in "h4", "h1", "h6":
        with step(f"the agent of {host} crashes", moves=False):
            crash(host)
    with step("a keeper is killed, and then a stage", moves=False):
        kill("h2", "keeper")
        time.sleep(rng.choice([0, 2]))
        kill("h2", "stage", most=1)
    with step("a second crash during recovery", moves=False):
        kill("h5", "stage")
        time.sleep(rng.uniform(0.05, 0.5))
        kill("h5", "stage")
    with step("two agents crash, the head's twice"):
        with down("h1", "h3", whole=False):
            time.sleep(0.5)
        time.sleep(rng.uniform(1, 2.5))
        crash("h1", 0.2)
    with step("a keeper dies while its agent is down"), down("h4", whole=False):
        kill("h4", "keeper")
    with step("every agent crashes"), down(*RING, whole=False):
        time.sleep(1)


def damage():
    """Memory is damaged only while no process computes on it."""
    begin(rate=6, standby=())
    cases = [("h3", 0.5), ("h1", 0), ("h6", 0), ("h2", 0.9)]
    for host, beyond in cases:
        name = f"a damaged cache on {host}, and its stages die"
        with step(name), h.stopped("stages", h.titled(host, "stage")):
            scribble(host, "cache", beyond=beyond)
            kill(host, "stage")
    with step("damaged weights"), h.stopped("stages", h.titled("h4", "stage")):
        scribble("h4", "weights", places=3)
        kill("h4", "stage")
    for host, kind in ("h5", "cache"), ("h1", "cache"), ("h2", "weights"):
        name = f"an orphan's {kind} on {host} is damaged, and it dies"
        with step(name), down(host, whole=False):
            time.sleep(0.3)
            scribble(host, kind)
            kill(host, "orphan", "stage")


def damaged_orphans():
    begin(rate=6, standby=())
    for host, kind in ("h5", "cache"), ("h1", "cache"), ("h2", "weights"):
        with step(f"an orphan's {kind} on {host} is damaged"), down(host, whole=False):
            time.sleep(0.5)
            scribble(host, kind)


def orphans():
    begin(rate=4, more=SPARE_SOON)
    for weights, delay in (2, rng.uniform(0, 2)), (3, rng.uniform(3, 6)):
        with step("crashes in a reload"):
            load(weights, "--keep-hosts", wait=False, more=SPARE_SOON)
            time.sleep(delay)
            kill(rng.choice(RING), "stage")
            crash(rng.choice(["h1", "h4"]))
            expect("the load ends", not finish("--keep-hosts")["rc"])
    spare()
    with step("an agent returns after its stages have moved") as used:
        with down(used[4], whole=False):
            h.moved_from(used[4])
            time.sleep(3)
        h.has_no_stage(used[4])
    spare()
    with step("the head's agent returns after a move, with no loader") as used:
        with contextlib.ExitStack() as loader:
            with down(used[0], whole=False):
                h.moved_from(used[0])
                time.sleep(5)
                loader.enter_context(down("l"))
            time.sleep(6)
        h.has_no_stage(used[0])
    h.quiet()
    used = whole()
    generation = max(each["generation"] for each in cli("status")["loads"])
    with down(used[0], used[6], whole=False):
        done = cli("unload", generation)
        expect("unload names the hosts", used[0] in done.get("unconfirmed_hosts", []), done)
    h.has_no_stage(used[0])
    h.has_no_stage(used[6])
    must_load(4, standby=())
    traffic(rate=3)
    with step("SIGTERM leaves nothing"), down("h2", how="SIGTERM"):
        pass


def takeovers():
    begin(rate=6, answer=120, more=SPARE_SOON)
    for index, fault in (4, h.unplugged), (11, h.paused), (0, h.unplugged), (0, down):
        spare()
        host = whole()[index]
        with step(f"{host} at stage {index} is {fault.__name__}", moves=host), fault(host):
            h.moved_from(host)
            time.sleep(5)
        h.has_no_stage(host)


def mirrors():
    begin(rate=6, answer=150, standby=("h7", "h8"), more=SPARE_SOON)
    time.sleep(8)
    with step("a damaged mirror", moves="h3"), h.unplugged("h3"):
        scribble("h7", "mirror", places=200)
        h.moved_from("h3")
    time.sleep(15)
    with step("damaged staged weights", moves="h5"), h.unplugged("h5"):
        for host in "h8", "h3":
            scribble(host, "weights", places=2)
        h.moved_from("h5")
    spare()
    with step("a stale mirror") as used:
        free = [host for host in HOSTS if host not in used]
        with h.stopped("copying", [p for host in used for p in h.titled(host, "mirror")]):
            time.sleep(12)
            with h.unplugged(used[0]):
                h.moved_from(used[0])
    time.sleep(20)  # This needs both spares, and `status` is content with one.
    spare()
    with step("the standby dies in a takeover") as used, h.unplugged(used[2]):
        free = [host for host in HOSTS if host not in used]
        taker = until("a takeover", lambda: [x for x in free if h.titled(x, "stage")], 20)
        with down(taker[0]):
            h.moved_from(used[2])


def swaps():
    swap = '[reload]\nstrategy = "swap"\n'
    begin(rate=5, answer=35, more=swap)
    with step("a swap", moves=False):
        must_load(2, more=swap)
    with step("a bad checkpoint", moves=False):
        os.rename("models/h4/v3", "models/h4/away")
        shutil.copytree("v4", "models/h4/v3")
        done = load(3, more=swap)
        expect("a bad checkpoint fails by name", done["rc"] and "h4" in str(done), done)
        shutil.rmtree("models/h4/v3")
        os.rename("models/h4/away", "models/h4/v3")
    with step("staged weights are damaged, or an agent crashes, in a swap"):
        load(3, more=swap, wait=False)
        time.sleep(5)
        crash("h2")
        expect("the swap ends", not finish()["rc"])
    with step("a rollback by swap"):
        rollback(2)
    with step("a host is lost in a swap's drain"):
        load(4, "--keep-hosts", more=swap, wait=False)
        time.sleep(rng.uniform(2, 7))
        with h.unplugged("h5"):
            done = finish("--keep-hosts")
            note("outcome", done=done)
            if done.get("restored_as"):
                note("load", generation=done["restored_as"], weights=2, places=[])
            time.sleep(5)


def rollbacks():
    begin(rate=5, answer=130)
    with step("a reload under long answers", moves=False):
        must_load(2)
    with step("a rollback while the load before it still drains", moves=False):
        load(3, wait=False)
        time.sleep(10)
        rollback(1, 1)


def move_in_drain():
    """One long answer outlasts a reload, and a live move of its draining ring."""
    begin(rate=0.3, answer=10, standby=())
    body = {"prompt": " w1", "max_tokens": 1800, "ignore_eos": True, "stream": True}
    headers = {"Authorization": "Bearer sk-big-0123456789abcdef0123456789"}
    url = f"http://{IP['g1']}:7400/v1/completions"
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as stream:
        note("resent", id=stream.headers["x-request-id"])
        load(2, wait=False, standby=())
        time.sleep(8)
        cli("replace", "h2", "--with", "h7", "--no-wait")
        events = [line for line in stream if line.strip()]
    expect("a long answer finishes", b"[DONE]" in events[-1], len(events), str(events[-1]))


def deaf_rollback():
    begin(rate=5, answer=40)
    for weights, deaf in (2, "g1"), (3, "h1"):
        good = max(each["generation"] for each in cli("status")["loads"])
        with lossless("a reload"):
            load(weights, wait=False)
            time.sleep(10)
        with lossless(f"a rollback that {deaf} does not hear of", may_refuse=True):
            waiting = threading.Thread(target=rollback, args=(1, good))
            with h.cut(deaf, "l"), h.cut("l", deaf):
                waiting.start()
                time.sleep(25)
            waiting.join()


def stalled_disks():
    begin(rate=4, answer=50, more=SPARE_SOON)
    for node in "h3", "h1", "g1", "l":
        spare()
        freeze = f"fsfreeze -f state/{node}", f"fsfreeze -u state/{node}"
        with step(f"the disk of {node} stalls"), h.changed(f"stall {node}", *freeze):
            time.sleep(12)
            note("outcome", problems=cli("status").get("problems"))
            if node[0] == "h":
                kill(node, "stage", most=1)
            time.sleep(65 if node == "h1" else 15)


def is_in_use(host):
    stages = cli("status")["stages"]
    return any(each["host"] == host and each["state"] != "outgoing" for each in stages)


def sicken(illnesses):
    begin(rate=6, more=SPARE_SOON)
    time.sleep(10)
    for name, index, fault, must_move in illnesses:
        spare()
        host = whole()[index]
        with step(f"{name}: {host} at stage {index}", moves=host), fault(host):
            began = time.time()
            while time.time() < began + 35 and is_in_use(host):
                time.sleep(1)
            moved = not is_in_use(host)
            problems = cli("status").get("problems")
            expect("a sick host is left", moved or not must_move, name, problems)
            note("sick", name=name, moved=moved, seconds=time.time() - began, problems=problems)
            time.sleep(4)


def sick_processes():
    def stop(*words, most=99):
        return lambda host: h.stopped(words[0], h.titled(host, *words)[:most])

    sicken(
        [
            ("one stage stands still", 4, stop("stage", most=1), True),
            ("only the agent stands still", 0, lambda x: h.stopped("agent", h.own(x)), True),
            ("the senders stand still", 6, stop("sender"), False),
            ("it runs a fifth of the time", 8, lambda x: h.stuttering(x, 0.2, 0.05), True),
            ("it stalls again and again", 2, lambda x: h.stuttering(x, 0.7, 0.3), True),
            ("its stages die again and again", 10, dying, True),
            ("a stage dies while the keeper stands still", 6, no_keeper, False),
        ]
    )


def dying(host):
    return h.repeating("stages die", lambda: (kill(host, "stage"), time.sleep(2)))


@contextlib.contextmanager
def no_keeper(host):
    with h.stopped("keeper", h.titled(host, "keeper", "parked")):
        kill(host, "stage")
        yield


def sick_again():
    def stage_stutters(host):
        def step():
            found = h.titled(host, "stage")[:1]
            h.signal_all(found, signal.SIGSTOP)
            time.sleep(0.04)
            h.signal_all(found, signal.SIGCONT)
            time.sleep(0.01)

        return h.repeating("one stage runs a fifth of the time", step)

    sicken(
        [
            ("it runs a fifth of the time", 8, lambda x: h.stuttering(x, 0.2, 0.05), True),
            ("the head under a CPU quota", 0, lambda x: h.stuttering(x, 0.08, 0.02), True),
            ("one stage runs a fifth of the time", 4, stage_stutters, True),
            ("it hears, and is not heard by the ring", 11, lambda x: h.cut(x, *HOSTS), True),
        ]
    )


def sick_links():
    def from_gateways(host):
        return h.cut(host, "g1", "g2")

    sicken(
        [
            ("it receives 100 Mbit/s", 4, lambda x: h.throttled(x, "100mbit"), True),
            ("no large packet", 0, h.small_packets, True),
            ("a flapping port", 11, lambda x: h.flapping(x, 0.6, 1.5), True),
            ("a tiny switch buffer", 6, lambda x: h.throttled(x, "1gbit", "limit 20k"), False),
            ("a head that no gateway hears", 0, from_gateways, True),
            ("a head that one gateway cannot hear", 0, lambda x: h.cut(x, "g1"), False),
        ]
    )


def calm():
    """None of this may cost a standby."""
    begin(rate=5)
    with step("a paused loader", moves=False), h.paused("l"):
        time.sleep(12)
    with step("every host pauses", moves=False), contextlib.ExitStack() as stack:
        for host in HOSTS:
            stack.enter_context(h.paused(host))
        time.sleep(5)
    with step("the switch is down", moves=False), h.unplugged(*HOSTS):
        time.sleep(6)
    with step("every link is slow", moves=False), contextlib.ExitStack() as stack:
        for host in HOSTS:
            stack.enter_context(h.throttled(host, "300mbit"))
        time.sleep(20)
    with step("only the loader loses a host", moves=False), h.cut("h3", "l"):
        time.sleep(12)
    with step("the loader restarts", moves=False), down("l"):
        time.sleep(2)
    with step("resets", moves=False), h.resetting(2.5):
        time.sleep(20)
    with step("overload with long prompts, and a reload", moves=False):
        traffic(rate=10, flood=-10)
        must_load(2)


def cache():
    more = SPARE_SOON + "cache_rows = 30000\n"
    begin(rate=2, flood=80, more=more, cost=2)
    with step("a full cache", moves=False):
        time.sleep(15)
    with step("a full cache and a killed stage", moves=False):
        kill("h3", "stage", most=1)
    with step("a full cache and the head's crash", moves=False):
        crash("h1")
    with step("a full cache and a lost host", moves="h5"), h.unplugged("h5"):
        h.moved_from("h5")
    spare()
    with step("a full cache and a lost head", moves="h1"), h.unplugged("h1"):
        h.moved_from("h1")
    with step("a full cache and a reload", moves=False):
        must_load(2, "--keep-hosts", more=more, cost=2, standby=())


def erase(pattern):
    for file in Path("state/l").glob(pattern):
        file.unlink()


def restore():
    with down("l"):
        erase("*.sqlite*")
        for file in Path("copy").iterdir():
            shutil.copy(file, "state/l")


def caught_up(name):
    until("usage is complete again", lambda: report(name).get("complete"), 40)


def ledger():
    begin(answer=60, more=SPARE_SOON)
    expect("backup succeeds", not cli("backup", "copy")["rc"])
    must_load(2, more=SPARE_SOON)
    crash("g1", 2)
    crash("h1")
    time.sleep(8)
    report("1")
    restore()
    caught_up("2")
    with h.unplugged("h3"):
        h.moved_from("h3")
        time.sleep(12)
    caught_up("3")
    with down("l", "g2"):
        erase("ledger.sqlite*")
        time.sleep(5)
    caught_up("4")
    with down("l"):
        shutil.rmtree("state/l")
        h.sh("ringserve recover --name l --state-dir state/l")
    caught_up("5")
    time.sleep(10)


def accepted():
    """A gap is accepted, periods close, and then the missing log turns up after all."""
    begin(rate=4, answer=70, more=SPARE_SOON)
    expect("backup succeeds", not cli("backup", "copy")["rc"])
    for node in "h1", "g1":
        with h.unplugged(node), h.paused(node):
            time.sleep(15)
            accept_gaps()
            time.sleep(15)
        time.sleep(10)
    restore()
    time.sleep(12)
    caught_up("1")
    with down("h4"):
        shutil.rmtree("state/h4")
    time.sleep(10)
    accept_gaps()
    time.sleep(12)
    with down("g2"):
        shutil.rmtree("state/g2")
    time.sleep(10)
    accept_gaps()
    time.sleep(12)


def full_disks():
    begin(answer=40, more=SPARE_SOON)
    expect("backup succeeds", not cli("backup", "copy")["rc"])
    with step("full disks on the head and a gateway"), h.full("h1", "g1"):
        time.sleep(20)
        note("outcome", problems=cli("status").get("problems"))
        crash("h1")
        crash("g1")
        time.sleep(15)
    report("1")
    restore()
    time.sleep(15)
    report("2")
    with step("a failover on the loader's full disk"), h.full("l"):
        time.sleep(6)
        with h.unplugged("h3"):
            h.moved_from("h3")
    time.sleep(10)
    note("may lack")


def resend(earlier):
    """By its own key if it had one, and else by its id."""
    for seen in rng.sample(earlier, min(25, len(earlier))):
        body = {k: v for k, v in seen["body"].items() if not k.startswith("stream")}
        bearer = f"Bearer sk-{seen['tenant']}-0123456789abcdef0123456789"
        headers = {"Authorization": bearer, "Idempotency-Key": seen["key"] or seen["id"]}
        url = f"http://{IP['g1']}:7400/v1/{'chat/' * ('messages' in body)}completions"
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            answer = json.load(opener.open(request, timeout=120))
        except urllib.error.HTTPError as error:
            expect("an old request gets its answer", False, error.read().decode())
            continue
        choice = answer["choices"][0]
        text = choice.get("text", choice.get("message", {}).get("content"))
        same = answer["id"] == seen["id"] and text == seen["text"]
        expect("an old request gets its answer", same, seen["id"], answer["id"])
        note("resent", id=answer["id"])


def upgrade():
    must_load(1)
    traffic(answer=30)
    must_load(2)
    crash("g1")
    replace("h2", "h8")
    h.quiet()
    time.sleep(6)
    report("old")
    ended = time.time()
    billed = cli("usage", "--by", "tenant", "--until", ended)
    before = cli("history")
    with down("l", how=rng.choice(["SIGTERM", "SIGKILL"])):
        traffic(answer=30)  # Its usage is still on the hosts at the upgrade.
        h.quiet()
        with down("g1", "g2", *HOSTS, how="SIGTERM"):
            h.install(new)
    until("the stored load serves again", placement, 60)
    time.sleep(3)
    after = cli("history")
    expect("the history is whole", len(after["loads"]) == len(before["loads"]), before, after)
    caught_up("new")
    start_exports()
    lines = (line for file in Path().glob("clients-*") for line in file.read_text().splitlines())
    earlier = map(json.loads, lines)
    resend([seen for seen in earlier if seen.get("done") and seen["generation"] == 2])
    again = cli("usage", "--by", "tenant", "--until", ended)
    expect("an old bill stands", again["tenants"] == billed["tenants"], billed, again)
    traffic(answer=30)
    with step("a takeover in a stored load", moves="h1"), h.unplugged("h1"):
        h.moved_from("h1")
    with step("a rollback to a stored load"):
        rollback(1)


def chaos():
    """One fault at a time, with little time between them."""
    begin(rate=5, standby=("h7", "h8"), more=SPARE_SOON)
    end = time.time() + 150
    with lossless("chaos"), h.resetting(6):
        while time.time() < end:
            host, choice = rng.choice(whole()), rng.randrange(8)
            if choice < 2:
                kill(host, rng.choice(["stage", "stage", "keeper", "sender", "mirror"]), most=1)
            elif choice < 4:
                crash(rng.choice([host, host, "l"]), rng.choice([0.1, 1, 3]))
            elif choice < 7:
                with rng.choice([down, h.paused, h.unplugged])(host):
                    time.sleep(rng.choice([0.5, 2, 5, 10]))
            else:
                weights = rng.randint(1, 4)
                load(weights, "--keep-hosts", wait=False, standby=("h7", "h8"), more=SPARE_SOON)
            time.sleep(rng.uniform(0.3, 5))
    until("the ring is whole", placement, 200)


@contextlib.contextmanager
def busy_cores(count):
    """Other work on the same machine."""
    spin = [sys.executable, "-c", "while True: pass"]
    spinners = [subprocess.Popen(spin, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()


def saturated():
    """A ring has taken far more than it can serve in time, and then loses its head."""
    begin(rate=10, answer=100)
    with lossless("an overload, and a lost head"):
        traffic(rate=22, answer=100, flood=-10)
        time.sleep(45)
        with h.unplugged(head := whole()[0]):
            h.moved_from(head)
            time.sleep(110)


def short_of_cpu():
    begin(rate=6, more=SPARE_SOON)
    with busy_cores(2 * len(os.sched_getaffinity(0))):
        watch("other work takes most of the CPU", 240)


def watch(name, seconds):
    """A host that is left may return, so this looks all the time."""
    used, left, end = set(whole()), [], time.time() + seconds
    with lossless(name):
        while time.time() < end:
            time.sleep(2)
            stages = cli("status").get("stages", [])
            if now := {each["host"] for each in stages if each["state"] != "outgoing"}:
                used, left = now, left + sorted(used - now)
    expect("no healthy host is left", not left, name, left)


def mixed_links():
    """Both spares have a quarter of the ring's speed."""
    for node in NODES:
        speed = "2500mbit" if node in ("h7", "h8") else "10gbit"
        h.sh(f"tc qdisc change dev eth0 root tbf rate {speed} burst 256k latency 20ms", node)
    begin(rate=8, standby=("h7", "h8"), more=SPARE_SOON)
    time.sleep(25)
    with step("a host is lost", moves="h3"), h.unplugged("h3"):
        h.moved_from("h3")
    watch("a slower standby serves", 180)


def lost_in_swaps():
    more = f'[reload]\nstrategy = "swap"\n{SPARE_SOON}'
    begin(rate=6, answer=35, more=more)

    def draining():
        return any(each["state"] == "draining" for each in cli("status")["loads"])

    for weights in 2, 3, 4, 1:
        spare()
        with step("a host is lost in a swap's drain") as used:
            load(
                weights, "--keep-hosts", more=more, wait=False, hosts=used[::2], standby=idle(used)
            )
            end = time.time() + 7
            while time.time() < end and not draining():
                time.sleep(0.1)
            time.sleep(rng.uniform(0, 2))
            with h.unplugged(rng.choice(used)):
                note("outcome", done=(done := finish("--keep-hosts")))
                expect("the swap ends", not done["rc"], done)
                time.sleep(3)


def idle(used):
    return [host for host in HOSTS if host not in used]


def short_drain():
    """`drain_s` is no longer than `queue_s`, and short resends arrive all through the drain."""
    more = "[reload]\ndrain_s = 10\n"
    begin(rate=5, answer=15, more=more)
    for weights in 2, 3, 4:
        time.sleep(8)
        must_load(weights, more=more)


def back_while_broken():
    """The only host that can mend the ring returns once its old neighbour is lost too."""
    begin(rate=4, more=SPARE_SOON)
    with lossless("a returned host mends the ring", may_refuse=True):
        with contextlib.ExitStack() as second:
            with h.unplugged("h3"):
                h.moved_from("h3")
                time.sleep(10)
                second.enter_context(h.unplugged("h4"))
                time.sleep(3)
            h.moved_from("h4", 45)
        time.sleep(10)


def late_log(node):
    """A gap is accepted, its log comes after all, and is then lost with the newer ledger."""
    begin(rate=4, answer=70, more="[limits]\nspare_after_s = 0\n")
    time.sleep(10)
    with down(node):
        time.sleep(15)
        expect("backup succeeds", not cli("backup", "copy")["rc"])
        accept_gaps()
        time.sleep(20)
    time.sleep(20)
    h.quiet()
    time.sleep(8)
    Path("exported").touch()
    exporters[0].wait()
    compare_exports()
    with down("l", node):
        erase("ledger.sqlite*")
        shutil.copy("copy/ledger.sqlite", "state/l")  # It stops where the accepted gap begins.
        shutil.rmtree(f"state/{node}")
    time.sleep(15)
    compare_exports(may_be_refused=True)
    note("outcome", gaps=cli("usage").get("gap_details"))
    Path("exports.jsonl").rename("exports-before.jsonl")
    Path("exports.jsonl").touch()
    note("may lack")


def late_host_log():
    late_log("h1")


def late_gateway_log():
    late_log("g1")


case, folder, seed, new, *old = sys.argv[1:]
rng.seed(seed)
os.makedirs(f"{folder}/bin")
os.chdir(folder)
h.install(old[0] if old else new)
os.environ["PATH"] = f"{Path.cwd()}/bin:{os.environ['PATH']}:/usr/sbin"
os.environ["RINGSERVE_CLUSTER"] = ".ringserve"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
h.network()
for version in 1, 2, 3, 4:
    h.sh(f"ringserve stand-in v{version} --layers 12 --seed {version}")
for node in NODES:
    h.sh(f"mkdir -p models/{node} state/{node}; cp -r v1 v2 v3 v4 models/{node}")
    if case == "full_disks":
        h.sh(f"mount -t tmpfs -o size=64m,mode=700 disk state/{node}")
    if case == "stalled_disks" and node in ("h1", "h3", "g1", "l"):
        h.sh(f"truncate -s 500M {node}.disk; mkfs.ext4 -q {node}.disk")
        h.sh(f"mount -o loop {node}.disk state/{node}; rmdir state/{node}/lost+found")
keys = (f'{t} = "sk-{t}-0123456789abcdef0123456789"\n' for t in ("big", "mid", "small"))
Path("keys.toml").write_text("".join(keys))
h.sh(f"ringserve init --loaders {IP['l']}:7400 --state-dir state/l")
try:
    for node in NODES:
        h.start(node)
    until("the nodes join", lambda: len(cli("status").get("nodes", [])) >= len(NODES) - 1, 60)
    note("named", host="h7")
    note("named", host="h8")
    globals()[case]()
    h.quiet()
    Path("exported").touch()
    exporters[0].wait()
    compare_exports()
    conclude()
finally:
    for process in [*h.recorders.values(), *h.senders, *exporters]:
        process.terminate()
        process.wait()
