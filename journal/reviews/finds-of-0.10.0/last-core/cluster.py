"""Starts a ringserve cluster with one network namespace a node, injects faults, and keeps a
record.

Imports nothing from ringserve. Needs root, `ip`, `unshare`, `nsenter`, `cc`, aiohttp, numpy and
xxhash.
A script that imports this starts itself again in new network, mount and process namespaces. So its
traffic and signals reach nothing else, and no process outlives it. This process is the nodes'
router.
"""

import os
import sys

if not os.environ.get("RS_INSIDE"):
    os.environ["RS_INSIDE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            "bash",
            "-c",
            '"$@"; exit $?',
            "init",
            sys.executable,
            "-B",
            "-u",
            *sys.argv,
        ],
    )
import asyncio
import contextlib
import json
import random
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
import traceback
import uuid
from pathlib import Path

import aiohttp

import oracle

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
RS, CONTROL, T0, sleep = (
    os.environ["RINGSERVE"],
    "--control" in sys.argv,
    time.monotonic(),
    asyncio.sleep,
)
LAYERS = 24
MKFS, MOUNT = (
    ("mkfs.btrfs -q", "loop")
    if os.environ.get("BTRFS")
    else ("mkfs.ext4 -q -b 4096 -J size=8", "loop,noinit_itable,commit=30")
)


class Harness(Exception):
    """The set-up did not get to the point of the test."""


def need(ok, what):
    if not ok:
        raise Harness(what)


def now():
    return round(time.monotonic() - T0, 3)


def log(*a):
    print(f"[{now():6.1f}]", *a, flush=True)


def sh(s, check=True):
    return subprocess.run(["bash", "-ec", s], check=check, capture_output=True, text=True).stdout


def user(text):
    return [{"role": "user", "content": text}]


def words(rng, n):
    return " ".join(f"{rng.getrandbits(32):x}" for _ in range(n))


def reference(seed, body):
    return oracle.answer(
        seed,
        LAYERS,
        oracle.chat_ids(body["messages"]),
        body["max_tokens"],
        body.get("seed", 0),
        body.get("ignore_eos", False),
    )


def brief(r):
    return (
        f"{r['end']} {r['status']} {r['code']} generations={r['gens']} "
        f"text={r['text'][:21]!r} {r['message'][:90]}"
    )


class Cluster:
    """Nodes are loaders `loader*`, hosts `h*`, gateways `g*` and members of the store `d*`.
    `rings` maps a name to (each stage's host, standbys).

    Each node has its own /dev/shm and boot id. With `fetch_mb`, only loaders see the models, and
    each layer has that size.
    With `replicated`, two loaders use three PostgreSQL servers. With `disk_mb`, each state folder
    is on a file system of that size.
    """

    def __init__(
        s,
        hosts,
        gateways,
        rings,
        load_s=1,
        batch_ms=0.1,
        row_us=1.0,
        alias=None,
        record=None,
        idle=(),
        replicated=False,
        fetch_mb=0,
        disk_mb=0,
        ext4=False,
        limits="",
        device_gb=None,
    ):
        s.dir = Path(tempfile.mkdtemp(prefix="rs-", dir=os.environ.get("WORK")))
        s.hosts, s.gws, s.rings, s.alias, s.idle = (
            list(hosts),
            list(gateways),
            rings,
            alias or {},
            set(idle),
        )
        s.loaders, s.members = (
            ["loader", "loader2"][: 1 + replicated],
            ["d1", "d2", "d3"] * replicated,
        )
        s.names, s.fetch_mb, s.disk_mb, s.limits, s.store, s.etcd = (
            [*s.loaders, *s.hosts, *s.gws, *s.members],
            fetch_mb,
            disk_mb,
            limits,
            [],
            {},
        )
        s.stand_in = f"batch_ms={batch_ms}\nrow_us={row_us}\nload_s={load_s}" + (
            f"\ndevice_gb={device_gb}" if device_gb else ""
        )
        s.proc, s.hold, s.node_of, s.tasks, s.tenants, s.count = {}, {}, {}, set(), "abcd", 0
        s.ports, s.ext4, s.frozen, s.flying = {}, ext4, set(), 0
        s.ended, s.ext4_mb = [], 2048 if ext4 == 1 else ext4
        s.out = open(record, "w") if record else None  # noqa: SIM115 - closed on exit

    def note(s, type, **what):
        if s.out:
            s.out.write(json.dumps({"type": type, "t": now(), **what}) + "\n")

    # Nodes and processes

    def ip(s, n):
        return f"10.0.{s.names.index(n) + 1}.2"

    def on(s, n):
        return ["nsenter", f"--net=/proc/{s.hold[n]}/ns/net", f"--mount=/proc/{s.hold[n]}/ns/mnt"]

    def state(s, n):
        return s.dir / n / "state"

    def spawn(s, argv, name):
        with open(s.dir / f"{name}.log", "ab") as f:
            return subprocess.Popen(
                list(map(str, argv)),
                stdout=f,
                stderr=f,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )

    def start(s, n):
        if n in s.members:
            s.etcd[n], s.proc[n] = (
                s.spawn(
                    [
                        *s.on(n),
                        RS,
                        "store",
                        x,
                        s.dir / "store" / s.ip(n),
                        "--state-dir",
                        s.state(n) / x,
                    ],
                    f"{n}-{x}",
                )
                for x in ("etcd", "postgres")
            )
            return s.note("start", node=n)
        role = "loader" if n in s.loaders else "agent" if n[0] == "h" else "gateway"
        argv = [
            *s.on(n),
            RS,
            role,
            "--cluster",
            s.dir / "c",
            "--name",
            s.alias.get(n, n),
            "--listen",
            f"{s.ip(n)}:{s.ports.get(n, 21400)}",
            "--state-dir",
            s.state(n),
        ]
        s.proc[n] = s.spawn(
            argv
            + (
                ["--api-keys", s.dir / "keys.toml"]
                if role == "gateway"
                else s.store
                if role == "loader"
                else []
            ),
            n,
        )
        s.note("start", node=n)
        return None

    def processes(s):
        """(node, pid, title) of every live process that runs in a node's namespace."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                node = s.node_of.get(os.readlink(f"/proc/{pid}/ns/net"))
                if node and int(pid) != s.hold[node]:
                    found.append(
                        (
                            node,
                            int(pid),
                            Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ").split(),
                        )
                    )
        return found

    def stages(s):
        """(generation, ring, index, machine, pid, `stage` or `orphan`) from the process list."""
        return sorted(
            (int(t[2]), t[3], int(t[4]), n, pid, t[1])
            for n, pid, t in s.processes()
            if len(t) > 4 and t[0] == "ringserve" and t[1] in ("stage", "orphan")
        )

    def megabytes(s):
        total = {}
        for n, pid, _ in s.processes():
            with contextlib.suppress(OSError, IndexError):
                total[n] = (
                    total.get(n, 0)
                    + int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
                    // 1024
                )
        return total

    def sig(s, n, number):
        for _ in range(2):
            for node, pid, _ in s.processes():
                if node == n:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)

    # Faults

    def fault(s, kind, node, **more):
        s.note("fault", kind=kind, node=node, **more)
        log(kind, node, *more.values())

    def kill(s, n):
        s.fault("kill", n)
        s.sig(n, signal.SIGKILL)
        s.proc[n].wait()

    def pause(s, n):
        s.fault("pause", n)
        s.sig(n, signal.SIGSTOP)

    def wake(s, n):
        s.fault("wake", n)
        s.sig(n, signal.SIGCONT)

    async def stop(s, n, number=signal.SIGTERM, limit=120):
        """Signal the node's main process alone, and wait for its end."""
        s.fault(signal.Signals(number).name, n)
        s.proc[n].send_signal(number)
        end = now() + limit
        while s.proc[n].poll() is None:
            if now() > end:
                s.note("would_not_stop", node=n)
                return s.kill(n)
            await sleep(0.05)
        return None

    def rule(s, verb, a, b):
        sh(f"ip rule {verb} from {s.ip(a) if a else 'all'} to {s.ip(b) if b else 'all'} blackhole")

    def cut(s, a, b=None):
        s.fault("cut", a, other=b)
        s.rule("add", a, b)
        s.rule("add", b, a)

    def heal(s, a, b=None):
        s.fault("heal", a, other=b)
        s.rule("del", a, b)
        s.rule("del", b, a)

    def reset(s, n):
        s.fault("reset", n)
        sh(" ".join(s.on(n)) + " ss -K -t state established", False)

    def wipe(s, n):
        s.fault("empty disk", n)
        shutil.rmtree(s.state(n))
        s.state(n).mkdir(0o700)

    def new_boot(s, n):
        (s.dir / f"{n}.boot").write_text(f"{uuid.uuid4()}\n")
        sh(" ".join(s.on(n)) + " find /dev/shm -mindepth 1 -delete")

    def reboot(s, n):
        """With `ext4`, the disk of this killed node keeps only what had reached its device."""
        s.fault("reboot", n)
        s.new_boot(n)
        s.mount_again(n)

    def abort(s, n):
        need(s.ext4 and os.path.ismount(s.dir / n), "ext4")
        s.fault("failed disk", n)
        sh(f"mount -o remount,abort {s.dir / n}")

    def mount_again(s, n):
        if s.ext4:
            sh(
                f"cd {s.dir}; cp --sparse=always {n}.img {n}.cut; umount -l {n}; mv "
                f"{n}.cut {n}.img; mount -o {MOUNT} {n}.img {n}"
            )

    def fill(s, n):
        need(os.path.ismount(s.dir / n), "a small disk")
        s.fault("full disk", n)
        sh(f"cat /dev/zero > {s.dir}/{n}/filler", False)

    def free(s, n):
        s.fault("disk freed", n)
        (s.dir / n / "filler").unlink()

    def freeze(s, n):
        """With `ext4`, writes to the node's own image wait until `thaw`."""
        need(s.ext4 and os.path.ismount(s.dir / n), "ext4")
        s.fault("stalled disk", n)
        s.frozen.add(n)
        sh(f"fsfreeze -f {s.dir / n}")

    def thaw(s, n):
        s.fault("disk thawed", n)
        sh(f"fsfreeze -u {s.dir / n}")
        s.frozen.remove(n)

    def harm(s, n, what):
        """The router drops this node's packets that match an nftables expression."""
        s.fault("bad link", n, what=what)
        sh(
            f"nft 'add table ip {n}; add chain ip {n} f "
            f"{{ type filter hook forward priority 0; }}; "
            f"add rule ip {n} f ip saddr {s.ip(n)} {what} drop; add rule ip {n} f ip "
            f"daddr {s.ip(n)} {what} drop'"
        )

    def mend(s, n):
        s.fault("link mended", n)
        sh(f"nft delete table ip {n}")

    def copy(s, n, label="copy"):
        """Copy the state folder of a node that is stopped or paused."""
        to = s.dir / f"{n}.{label}"
        shutil.rmtree(to, ignore_errors=True)
        sh(f"cp -a --sparse=always {s.state(n)} {to}")

    def put_back(s, n, label="copy"):
        s.fault("old disk", n)
        shutil.rmtree(s.state(n))
        sh(f"cp -a --sparse=always {s.dir}/{n}.{label} {s.state(n)}")

    # The operator

    def plan(s, seed, rings=None, reload="", limits="", name="m"):
        model = s.dir / "models" / f"m{seed}"
        if not model.exists():
            subprocess.run(
                [
                    RS,
                    "stand-in",
                    model,
                    "--layers",
                    str(LAYERS),
                    "--seed",
                    str(seed),
                    "--layer-mb",
                    str(s.fetch_mb),
                ],
                check=True,
                capture_output=True,
            )
        text = f'name="{name}"\nmodel="{model}"\n[stand_in]\n{s.stand_in}\n'
        text += f"[reload]\n{reload}\n[limits]\n{s.limits}\n{limits}\n"
        for name, (hosts, standby) in (rings or s.rings).items():
            k = LAYERS // len(hosts)
            stages = ",".join(
                f'{{host="{h}",layers="{k * i}-{k * i + k - 1}"}}' for i, h in enumerate(hosts)
            )
            text += f'[[rings]]\nname="{name}"\nstandby={json.dumps(standby)}\nstages=[{stages}]\n'
        s.count += 1
        (path := s.dir / f"p{s.count}.toml").write_text(text)
        return path

    async def cmd(s, *a, quiet=False, limit=280, keep=True, cluster=True, **about):
        """Run a command with --json. Return its object, with `rc` and its last words `err`."""
        a = list(map(str, a))
        began = now()
        p = await asyncio.create_subprocess_exec(
            RS, *a, *["--cluster", str(s.dir / "c")] * cluster, "--json", stdout=-1, stderr=-1
        )
        try:
            out, err = await asyncio.wait_for(p.communicate(), limit)
        except (TimeoutError, asyncio.CancelledError) as e:
            p.kill()
            await p.wait()
            if isinstance(e, asyncio.CancelledError):
                raise
            out, err = b'{"hung": true}', b""
        try:
            j = json.loads(out)
        except ValueError:
            j = {"not_json": out.decode()}
        j.update(rc=p.returncode, err=err.decode()[-400:])
        a = [x.replace(f"{s.dir}/", "") for x in a]
        if keep:
            s.note("cmd", args=a, began=began, result=j, **about)
        if not quiet:
            log(
                *a,
                f"({now() - began:.1f} s)",
                str({k: v for k, v in j.items() if k != "err"})[:330],
            )
        return j

    async def load(s, seed, *options, limit=280, **k):
        return await s.cmd(
            "load",
            await asyncio.to_thread(s.plan, seed, **k),
            *options,
            limit=limit,
            seed=seed,
            model=k.get("name", "m"),
            swap="swap" in k.get("reload", ""),
        )

    async def status(s):
        return await s.cmd("status", quiet=True, keep=False)

    async def until(s, test, limit, what):
        end = now() + limit
        while not (got := await r if asyncio.iscoroutine(r := test()) else r):
            need(now() < end, f"gave up waiting for {what}")
            await sleep(0.25)
        return got

    async def joined(s, *names, limit=60):
        async def test():
            up = {n["name"] for n in (await s.status()).get("nodes", []) if n.get("connected")}
            return up >= {s.alias.get(n, n) for n in names}

        await s.until(test, limit, f"{names} to join")

    async def answers(s, gw, limit=60):
        async def test():
            return (r := await s.ask(user(words(random, 4)), 2, gw=gw, leave=12))[
                "end"
            ] == "ok" and r

        return await s.until(test, limit, f"an answer through {gw}")

    def bg(s, co):
        s.tasks.add(t := asyncio.create_task(co))
        t.add_done_callback(s._done)
        return t

    def _done(s, t):
        s.tasks.discard(t)
        if not t.cancelled() and t.exception():
            s.note("harness_error", text=repr(t.exception()))
            traceback.print_exception(t.exception())

    async def __aenter__(s):
        s.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(sock_connect=5),
        )
        try:
            sh(
                "mount -t tmpfs none /dev/shm; ip link set lo up; echo 1 > "
                "/proc/sys/net/ipv4/ip_forward"
            )
            (s.dir / "models").mkdir()
            if s.ext4:
                sh(f"mount --bind {s.dir} {s.dir}; mount --make-shared {s.dir}")
            for n in s.names:
                (s.dir / n).mkdir()
                (s.dir / f"{n}.boot").write_text(f"{uuid.uuid4()}\n")
                if s.disk_mb:
                    sh(f"mount -t tmpfs -o size={s.disk_mb}m none {s.dir / n}")
                if s.ext4:
                    sh(
                        f"cd {s.dir}; truncate -s {s.ext4_mb}M {n}.img; {MKFS} "
                        f"{n}.img; mount -o {MOUNT} {n}.img {n}"
                    )
            s.hold = {
                n: s.spawn(
                    ["unshare", "--net", "--mount", "--propagation", "slave", "sleep", "infinity"],
                    "hold",
                ).pid
                for n in s.names
            }
            await s.until(
                lambda: all(
                    Path(f"/proc/{p}/comm").read_text() == "sleep\n" for p in s.hold.values()
                ),
                20,
                "namespaces",
            )
            for n in s.names:
                hide = f"; mount -t tmpfs none {s.dir}/models" * bool(
                    s.fetch_mb and n not in s.loaders
                )
                sh(
                    f"{' '.join(s.on(n))} sh -ec 'mount -t tmpfs none /dev/shm; mount "
                    f"--bind {s.dir}/{n}.boot /proc/sys/kernel/random/boot_id{hide}'"
                )
            s.node_of = {os.readlink(f"/proc/{p}/ns/net"): n for n, p in s.hold.items()}
            for i, n in enumerate(s.names, 1):
                sh(
                    f"ip link add name to-{n} mtu 9000 type veth peer name eth0 mtu "
                    f"9000 netns {s.hold[n]}; "
                    f"ip address add 10.0.{i}.1/24 dev to-{n}; ip link set to-{n} up; "
                    f"{' '.join(s.on(n))} sh -c "
                    f"'ip address add {s.ip(n)}/24 dev eth0; ip link set eth0 up; ip "
                    f"link set lo up; ip route add default via 10.0.{i}.1'"
                )
            (s.dir / "keys.toml").write_text(
                "".join(f'{t} = "sk-test-key-of-tenant-{t}"\n' for t in s.tenants)
            )
            if s.members:
                j = await s.cmd(
                    "store",
                    "write",
                    s.dir / "store",
                    "--members",
                    ",".join(map(s.ip, s.members)),
                    "--in-place",
                    quiet=True,
                    keep=False,
                    cluster=False,
                )
                s.store = ["--store", j["url"]]
                for n in s.members:
                    s.start(n)
            for _ in range(40 if s.members else 1):
                j = await s.cmd(
                    "init",
                    "--loaders",
                    ",".join(f"{s.ip(n)}:21400" for n in s.loaders),
                    "--state-dir",
                    s.state("loader"),
                    *s.store,
                    quiet=True,
                    keep=False,
                )
                if j["rc"] == 0:
                    break
                await sleep(2)
            need(j["rc"] == 0, f"init: {j}")
            for n in (up := [n for n in s.names if n not in s.idle and n not in s.members]):
                s.start(n)
            await s.joined(*up[len(s.loaders) :], limit=120)

            async def safe():
                return not any(
                    p["kind"] == "store_unsafe" for p in (await s.status()).get("problems", [])
                )

            await s.until(safe, 90, "the replicas")
        except BaseException:
            await s.__aexit__()
            raise
        return s

    async def __aexit__(s, *_):
        for n in list(s.frozen):
            s.thaw(n)
        for t in (tasks := list(s.tasks)):
            t.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await s.http.close()
        for n in s.hold:
            s.sig(n, signal.SIGKILL)
        for n in s.names:
            if (f := s.dir / f"{n}.log").exists() and "Traceback" in (text := f.read_text()):
                s.note("traceback", node=n, text=text[text.index("Traceback") :][:2500])
                log("a traceback in the log of", n)
        if s.out:
            s.out.close()
        await sleep(0.3)
        if s.ext4:
            sh(f"umount -l {s.dir}", False)
        if os.environ.get("KEEP"):
            log("kept", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)

    # The client

    async def ask(
        s,
        messages,
        n,
        tenant="a",
        gw=None,
        key=None,
        leave=None,
        generation=None,
        kind="new",
        api="chat",
        choices=1,
        drop=0,
        resume=False,
        **more,
    ):
        """One answer. With `resume`, a broken stream goes on by Last-Event-ID; `drop` is the
        chance of breaking after an event.
        """
        body = {
            "model": "m",
            "messages": messages,
            "max_tokens": n,
            "ignore_eos": True,
            "stream": True,
            **more,
        }
        wire = dict(body)
        if api in ("chat", "completions"):
            wire["n"] = choices
            if body["stream"]:
                wire["stream_options"] = {"include_usage": True}
            if api == "completions":
                wire["prompt"] = oracle.chat_ids(wire.pop("messages"))
        else:
            choices = 1
            body.update(ignore_eos=False, seed=0)
            wire = {"model": body["model"], "stream": body["stream"]}
            if api == "responses":
                body.pop("stop", None)
                wire.update(input=messages, max_output_tokens=n)
            else:
                wire.update(
                    messages=[m for m in messages if m["role"] != "system"],
                    max_tokens=n,
                    stop_sequences=body.get("stop", []),
                )
                if messages[0]["role"] == "system":
                    wire["system"] = messages[0]["content"]
        r = {
            "body": body,
            "api": api,
            "choices": choices,
            "tenant": tenant,
            "gw": gw or random.choice(s.gws),
            "key": key,
            "asked": generation,
            "kind": kind,
            "sent": now(),
            "status": 0,
            "end": "",
            "code": "",
            "message": "",
            "text": "",
            "finish": None,
            "usage": None,
            "ids": [],
            "gens": [],
            "headers": {},
            "resumes": [],
            "first": 0,
            "last": 0,
            "gap": 0,
            "silence": 0,
            "head_at": 0,
            "shape": True,
            "after_finish": False,
            "texts": [""] * choices,
            "finishes": [None] * choices,
            "events": [],
        }
        headers = {"Authorization": f"Bearer sk-test-key-of-tenant-{tenant}"}
        if key:
            headers["Idempotency-Key"] = key
        if generation:
            headers["Ringserve-Generation"] = str(generation)

        def named(i):
            for field, value in ("ids", i), ("gens", int(re.search(r"\d+", i)[0])):
                if value not in r[field]:
                    r[field].append(value)

        def text(t, i=0):
            if t:
                at = now()
                r["after_finish"] |= bool(r["finishes"][i])
                r["texts"][i] += t
                r.update(
                    gap=max(r["gap"], at - r["last"]) if r["first"] else 0,
                    first=r["first"] or at,
                    last=at,
                )

        def finish(why, i=0):
            r["after_finish"] |= bool(r["finishes"][i])
            r["finishes"][i] = why

        def used(p, cached, made):
            r["usage"] = {
                "prompt_tokens": p,
                "completion_tokens": made,
                "prompt_tokens_details": {"cached_tokens": cached},
            }

        def take(c):
            """Returns whether this event ends the stream."""
            t = c.get("type")
            if api in ("chat", "completions"):
                named(c["id"])
                r["usage"] = c.get("usage") or r["usage"]
                for x in c["choices"]:
                    text(
                        x.get("text") or (x.get("delta") or x.get("message") or {}).get("content"),
                        x["index"],
                    )
                    if x.get("finish_reason"):
                        finish(x["finish_reason"], x["index"])
            elif api == "responses":
                if "sequence_number" in c:
                    r["events"].append(c["sequence_number"])
                if t == "response.output_text.delta":
                    text(c["delta"])
                if z := c.get("response") if body["stream"] else c:
                    named(z["id"])
                    if u := z["usage"]:
                        whole = "".join(p["text"] for o in z["output"] for p in o["content"])
                        if body["stream"]:
                            r["after_finish"] |= whole != r["texts"][0]
                        else:
                            text(whole)
                        finish("stop" if z["status"] == "completed" else "length")
                        used(
                            u["input_tokens"],
                            u["input_tokens_details"]["cached_tokens"],
                            u["output_tokens"],
                        )
                        return True
            else:
                if t != "content_block_delta":
                    r["events"].append(t)
                if t == "message_start":
                    named(c["message"]["id"])
                if t == "message":
                    named(c["id"])
                    text("".join(x["text"] for x in c["content"]))
                if t == "content_block_delta":
                    text(c["delta"]["text"])
                if t in ("message", "message_delta"):
                    u = c["usage"]
                    finish("length" if c.get("delta", c)["stop_reason"] == "max_tokens" else "stop")
                    used(
                        u["input_tokens"] + u["cache_read_input_tokens"],
                        u["cache_read_input_tokens"],
                        u["output_tokens"],
                    )
                return t == "message_stop"
            return None

        def error(end, e):
            r.update(
                end=end,
                code=e.get("code") or "",
                message=e.get("message") or "",
                shape={"message", "type", "param", "code"} <= set(e),
            )

        async def attempt():
            r.update(end="", code="", message="")
            path = "chat/completions" if api == "chat" else api
            try:
                async with s.http.post(
                    f"http://{s.ip(r['gw'])}:21400/v1/{path}",
                    json=wire,
                    headers=headers,
                    read_bufsize=2**20,
                ) as z:
                    if not r["ids"] or z.status != 200:
                        r.update(
                            head_at=r["head_at"] or now(),
                            headers={
                                h: z.headers.get(h) or r["headers"].get(h)
                                for h in ("X-Request-Id", "Ringserve-Generation", "Retry-After")
                            }
                            | ({"X-Request-Id": r["ids"][0]} if r["ids"] else {}),
                        )
                    r["status"] = z.status
                    if z.status != 200:
                        return error("refused", (await z.json())["error"])
                    if not body["stream"]:
                        take(await z.json())
                        r["end"] = "ok"
                        return None
                    heard, event, r["end"] = now(), {}, "cut"
                    async for line in z.content:
                        r["silence"] = max(r["silence"], now() - heard)
                        heard = now()
                        if line != b"\n":
                            k, _, v = line.decode().rstrip("\n").partition(": ")
                            event[k] = v
                            continue
                        e, event = event, {}
                        if "data" not in e:
                            continue
                        if e["data"] == "[DONE]":
                            r["end"] = "ok" if all(r["finishes"]) else "cut"
                            return None
                        if (c := json.loads(e["data"])).get("error"):
                            return error("error", c["error"])
                        if take(c):
                            r["end"] = "ok"
                            return None
                        if "id" in e:
                            headers["Last-Event-ID"] = e["id"]
                        if len(r["resumes"]) < 5 and random.random() < drop:
                            r["end"] = "dropped"
                            z.close()
                            return None
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
                r["end"] = "noconn"
            except (aiohttp.ClientError, json.JSONDecodeError):
                r["end"] = "broken"

        s.flying += 1
        try:
            async with asyncio.timeout(leave or 330):
                await attempt()
                while (
                    resume
                    and "Last-Event-ID" in headers
                    and len(r["resumes"]) < 14
                    and (
                        r["end"] in ("dropped", "broken", "noconn")
                        or r["code"] in ("stream_resumed", "gateway_stopping")
                    )
                ):
                    r["resumes"].append([now(), r["gw"], r["end"], sum(map(len, r["texts"])) // 7])
                    await sleep(random.choice([0, 0, 0.1, 1]))
                    r["gw"] = random.choice(s.gws)
                    await attempt()
        except TimeoutError:
            r["end"] = "left" if leave else "hang"
        except asyncio.CancelledError:
            r["end"] = "left"
            raise
        finally:
            s.flying -= 1
            s.ended.append(r)
            r.update(ended=now(), text=r["texts"][0], finish=r["finishes"][0])
            s.note("request", **r)
        return r

    async def again(s, r, key=None, **more):
        """Send the same body again, by its own key or else by its completion's id."""
        b = r["body"]
        same = {k: b[k] for k in ("ignore_eos", "stream", "seed", "stop", "model") if k in b}
        return await s.ask(
            b["messages"],
            b["max_tokens"],
            r["tenant"],
            key=key or r["key"] or r["ids"][0],
            **{
                "generation": r["asked"],
                "kind": "resend",
                "api": r["api"],
                "choices": r["choices"],
                **same,
                **more,
            },
        )


def run(main):
    """`main` returns (whether the bug showed, what it saw). Exit 1 for the bug, 0 for none, 2 for
    the harness.
    """
    try:
        shown, saw = asyncio.run(main())
    except Exception as e:
        traceback.print_exc()
        print("HARNESS FAILED:", e)
        sys.exit(2)
    print("BUG:" if shown else "OK:", saw)
    sys.exit(1 if shown else 0)
