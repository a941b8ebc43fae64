"""Starts a ringserve cluster with one network namespace a node, injects faults, and keeps a record.

Imports nothing from ringserve but the transport that it ships for clients. Needs root, `ip`, `unshare`, `nsenter`, `cc`, aiohttp, numpy and xxhash.
A script that imports this starts itself again in new network, mount and process namespaces. So its
traffic and signals reach nothing else, and no process outlives it. This process is the nodes' router.
"""
import os, sys
if not os.environ.get("RS_INSIDE"):
    os.environ["RS_INSIDE"] = "1"; os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child",
                          "bash", "-c", '"$@"; exit $?', "init", sys.executable, "-B", "-u", *sys.argv])
import asyncio, contextlib, fcntl, json, random, re, resource, shutil, signal, struct, subprocess, tempfile, time, traceback, uuid
from pathlib import Path
import aiohttp
import oracle

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
RS, CONTROL, T0, sleep = shutil.which(os.environ.get("RINGSERVE", "ringserve")), "--control" in sys.argv, time.monotonic(), asyncio.sleep
LAYERS, PORT = 24, int(os.environ.get("PORTS", 20400))
OLD = os.environ.get('RINGSERVE_OLD', 'ringserve-0.14.0')
PG = max(Path('/usr/lib/postgresql').glob('*/bin'), default='')
NOBODY = 'setpriv --reuid=65534 --regid=65534 --clear-groups'
TENANTS = {"a": "", "b": ", weight = 0.5", "c": ", sessions = 6", "d": ", tokens_per_minute = 12000", "f": ', tier = "flex"', "s": ", canaries = true", "o": ', models = ["m"]',
           "e": ", cache_rows = 1500", "z": ""}
MANY = {f"t{i}": f", weight = {[1, 1, .2, 5][i % 4]}" + ["", ", sessions = 4", ", sessions = 8, cache_rows = 3000", ", tokens_per_minute = 6000", ", cache_rows = 2000"][i % 5] for i in range(300)}
TENANTS |= MANY

# Like faketime, whose 0.9.10 breaks Python's sleep when it leaves the monotonic clocks alone.
FAKE_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile long zero, *offset = &zero; static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    char *name = getenv("CLOCK_FILE"); int fd = name ? open(name, O_RDONLY) : -1;
    if (fd >= 0) { offset = mmap(0, 8, PROT_READ, MAP_SHARED, fd, 0); close(fd); }
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int r = real(id, t); if (!r && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) t->tv_sec += *offset; return r;
}
int gettimeofday(struct timeval *v, void *z) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); v->tv_sec = t.tv_sec; v->tv_usec = t.tv_nsec / 1000; return 0; }
time_t time(time_t *p) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); if (p) *p = t.tv_sec; return t.tv_sec; }
"""


class Harness(Exception):
    """The set-up did not get to the point of the test."""


def need(ok, what):
    if not ok:
        raise Harness(what)


def now(): return round(time.monotonic() - T0, 3)
def log(*a): print(f"[{now():6.1f}]", *a, flush=True)
def sh(s, check=True): return subprocess.run(["bash", "-ec", s], check=check, capture_output=True, text=True).stdout
def user(text): return [{"role": "user", "content": text}]
def words(rng, n): return " ".join(f"{rng.getrandbits(32):x}" for _ in range(n))
def brief(r): return f"{r['end']} {r['status']} {r['code']} generations={r['gens']} tokens={sum(map(len, r['texts'])) // 7} {r['message'][:110]}"


def query(messages, n, /, **more):
    """What a client asks for. `prompts` is a list of chats, which only plain completions may make longer than one."""
    return {"api": "chat", "model": "m", "prompts": [messages], "max_tokens": n, "n": 1, "seed": 0, "ignore_eos": True, "stop": [],
            "stream": True, "flex": False, "extra": {}, **more}


def wire_of(q):
    w, m = {"model": q["model"], "stream": q["stream"], **q["extra"]}, q["prompts"][0]
    if q["api"] in ("chat", "completions"):
        w.update(n=q["n"], seed=q["seed"], ignore_eos=q["ignore_eos"], max_tokens=q["max_tokens"])
        if q["stop"]: w["stop"] = q["stop"]
        if q["stream"]: w["stream_options"] = {"include_usage": True, **w.get("stream_options", {})}
        ids = [p[0]["content"] if p[0]["role"] == "plain" else oracle.chat_ids(p) for p in q["prompts"]]
        w.update({"messages": m} if q["api"] == "chat" else {"prompt": ids if len(ids) > 1 else ids[0]})
    elif q["api"] == "responses": w.update(input=m, max_output_tokens=q["max_tokens"])
    else:
        w.update(messages=[x for x in m if x["role"] != "system"], max_tokens=q["max_tokens"], stop_sequences=q["stop"])
        if m[0]["role"] == "system": w["system"] = m[0]["content"]
    if q["flex"]: w["service_tier"] = "flex"
    if q.get("unnamed"): del w["model"]
    return w


class Shipped:
    """A response that comes through the product's own transport, in the shape of aiohttp's."""

    def __init__(s, client, path, **how): s.call, s.content, s.rest = client.stream("POST", f"/v1/{path}", **how), s, b""
    async def __aexit__(s, *a): await s.call.__aexit__(*a)
    async def json(s): return json.loads(await s.guard(s.z.aread()))
    def close(s): pass

    async def guard(s, call):
        import httpx2
        try: return await call
        except httpx2.TransportError as e: raise ConnectionError(repr(e))

    async def __aenter__(s):
        s.z = await s.guard(s.call.__aenter__()); s.status, s.headers, s.chunks = s.z.status_code, s.z.headers, None; return s

    async def readline(s):
        s.chunks = s.chunks or s.z.aiter_bytes()
        while b"\n" not in s.rest:
            if (more := await s.guard(anext(s.chunks, None))) is None: return b""
            s.rest += more
        line, _, s.rest = s.rest.partition(b"\n"); return line + b"\n"


class Cluster:
    """Nodes are loaders `l*`, hosts `h*` and gateways `g*`. `rings` maps a name to (each stage's host, standbys).

    Each node has its own /dev/shm and boot id, and with `disks` an ext4 file system that can lose power. With `etcd`, three loaders
    use the replicated store. With `fetch_mb`, only loaders see the models, and each layer has that size.
    """

    def __init__(s, hosts, gateways, rings, load_s=1, batch_ms=0.1, row_us=1.0, record=None, etcd=False, fetch_mb=0, disks=False, limits="", device_gb=0, tenants=TENANTS, pg=0, clocks=False):
        s.dir = Path(tempfile.mkdtemp(prefix="rs-", dir=os.environ.get("WORK")))
        s.hosts, s.gws, s.rings, s.loaders, s.tenants = list(hosts), list(gateways), rings, ["l1", "l2", "l3"][:pg or 1 + 2 * etcd], dict(tenants)
        s.pg, s.clocks, s.program, s.db, s.primary = pg, clocks, {}, {}, 0
        s.names, s.fetch_mb, s.disks, s.limits, s.store, s.has_etcd, s.etcd = [*s.loaders, *s.hosts, *s.gws], fetch_mb, disks, limits, [], etcd, {}
        s.stand_in = f"batch_ms={batch_ms}\nrow_us={row_us}\nload_s={load_s}" + (f"\ndevice_gb={device_gb}" if device_gb else "")
        s.proc, s.hold, s.node_of, s.tasks, s.count, s.frozen = {}, {}, {}, set(), 0, set()
        s.out = open(record, "w") if record else None

    def note(s, type, **what):
        if s.out: s.out.write(json.dumps({"type": type, "t": now(), **what}) + "\n")

    # Nodes and processes

    def ip(s, n): return f"10.0.{s.names.index(n) + 1}.2"
    def on(s, n): return ["nsenter", f"--net=/proc/{s.hold[n]}/ns/net", f"--mount=/proc/{s.hold[n]}/ns/mnt"]
    def state(s, n): return s.dir / "disks" / n / "state"

    def spawn(s, argv, name):
        with open(s.dir / f"{name}.log", "ab") as f:
            return subprocess.Popen(list(map(str, argv)), stdout=f, stderr=f, stdin=subprocess.DEVNULL, start_new_session=True)

    def start_member(s, n):
        if n not in s.etcd or s.etcd[n].poll() is not None:
            s.etcd[n] = s.spawn([*s.on(n), RS, "store", "etcd", s.dir / "c/store" / s.ip(n), "--state-dir", s.state(n) / "etcd"], f"{n}-etcd")

    def start(s, n):
        role = {"l": "loader", "h": "agent", "g": "gateway"}[n[0]]
        if role == "loader" and s.has_etcd: s.start_member(n)
        fake = ["env", f"LD_PRELOAD={s.dir}/clock.so", f"CLOCK_FILE={s.dir}/{n}.clock"] * (s.clocks is True or n in (s.clocks or ()))
        argv = [*s.on(n), *fake, s.program.get(n, RS), role, "--cluster", s.dir / "c", "--name", n, "--listen", f"{s.ip(n)}:{PORT}", "--state-dir", s.state(n) / "node"]
        s.proc[n] = s.spawn(argv + (["--api-keys", s.dir / "keys.toml"] if role == "gateway" else s.store if role == "loader" else []), n)
        s.note("start", node=n)

    def processes(s):
        """(node, pid, title) of every live process that runs in a node's namespace."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                node = s.node_of.get(os.readlink(f"/proc/{pid}/ns/net"))
                if node and int(pid) != s.hold[node]:
                    found.append((node, int(pid), Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ").split()))
        return found

    def stages(s):
        """(generation, ring, index, machine, pid, `stage` or `orphan`) from the process list."""
        return sorted((int(t[2]), t[3], int(t[4]), n, pid, t[1]) for n, pid, t in s.processes() if len(t) > 4 and t[0] == "ringserve" and t[1] in ("stage", "orphan"))

    def megabytes(s):
        total = {}
        for n, pid, _ in s.processes():
            with contextlib.suppress(OSError, IndexError):
                total[n] = total.get(n, 0) + int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) // 1024
        return total

    def levels(s):
        """For each process: node, pid, title, private kB, descriptors, threads and mappings. For each node: the kB and files of its /dev/shm."""
        found, shm = [], {}
        for n, pid, t in s.processes():
            with contextlib.suppress(OSError, IndexError):
                st = Path(f"/proc/{pid}/status").read_text()
                found.append([n, pid, " ".join(t[1:3])[-40:], int(st.split("RssAnon:")[1].split()[0]), len(os.listdir(f"/proc/{pid}/fd")), int(st.split("Threads:")[1].split()[0]), Path(f"/proc/{pid}/maps").read_text().count("\n")])
        for n, pid in s.hold.items():
            with contextlib.suppress(OSError): v = os.statvfs(folder := f"/proc/{pid}/root/dev/shm"); shm[n] = [(v.f_blocks - v.f_bfree) * v.f_frsize // 1024, v.f_files - v.f_ffree]
        return dict(processes=found, shm=shm)

    def sig(s, n, number):
        for _ in range(2):
            for node, pid, _ in s.processes():
                if node == n:
                    with contextlib.suppress(ProcessLookupError): os.kill(pid, number)

    # Faults

    def fault(s, kind, node, **more): s.note("fault", kind=kind, node=node, **more); log(kind, node, *more.values())
    def kill(s, n): s.fault("kill", n); s.sig(n, signal.SIGSTOP); s.sig(n, signal.SIGKILL); s.proc[n].wait(); n in s.etcd and s.etcd[n].wait()
    def pause(s, n): s.fault("pause", n); s.sig(n, signal.SIGSTOP)
    def wake(s, n): s.fault("wake", n); s.sig(n, signal.SIGCONT)

    async def stop(s, n, number=signal.SIGTERM, limit=200):
        """Signal the node's main process alone, and wait for its end."""
        s.fault(signal.Signals(number).name, n); s.proc[n].send_signal(number); end = now() + limit
        while s.proc[n].poll() is None:
            if now() > end: s.note("would_not_stop", node=n); return s.kill(n)
            await sleep(.05)

    def rule(s, verb, a, b): sh(f"ip rule {verb} from {s.ip(a) if a else 'all'} to {s.ip(b) if b else 'all'} blackhole")
    def cut(s, a, b=None, both=True): s.fault("cut", a, other=b, both=both); s.rule("add", a, b); both and s.rule("add", b, a)
    def heal(s, a, b=None, both=True): s.fault("heal", a, other=b); s.rule("del", a, b); both and s.rule("del", b, a)
    def reset(s, n): s.fault("reset", n); sh(" ".join(s.on(n)) + " ss -K -t state established", False)
    def wipe(s, n): s.fault("empty disk", n); shutil.rmtree(s.state(n)); s.state(n).mkdir(0o700)
    def reboot(s, n): s.fault("reboot", n); (s.dir / f"{n}.boot").write_text(f"{uuid.uuid4()}\n"); sh(" ".join(s.on(n)) + " find /dev/shm -mindepth 1 -delete")
    def mount(s, n): sh(f"mount -o loop,noinit_itable {s.dir}/{n}.img {s.state(n).parent}")

    def own_disk(s, n):
        need(s.disks and (folder := s.state(n).parent).is_mount() and os.major(folder.stat().st_dev) == 7, "a disk of its own"); return folder

    async def lose_power(s, n):
        """The node dies, and its disk keeps only what was synced."""
        s.sig(n, signal.SIGSTOP); fd = os.open(s.own_disk(n), os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd); s.kill(n)
        await s.until(lambda: not subprocess.run(["umount", s.state(n).parent], capture_output=True).returncode, 30, "umount"); s.mount(n); s.reboot(n)

    def fill(s, n):
        s.fault("full disk", n)
        with open(s.own_disk(n) / "filler", "wb") as f:
            for power in range(31, 11, -1):
                with contextlib.suppress(OSError):
                    while True: os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, 1 << power)

    def free(s, n): s.fault("disk freed", n); (s.own_disk(n) / "filler").unlink()
    def freeze(s, n): s.fault("frozen disk", n); s.frozen.add(n); sh(f"fsfreeze -f {s.own_disk(n)}")
    def thaw(s, n): s.fault("disk thawed", n); sh(f"fsfreeze -u {s.own_disk(n)}", False); s.frozen.discard(n)

    def harm(s, n, what):
        """The router drops this node's packets that match an nftables expression."""
        s.fault("bad link", n, what=what)
        sh(f"nft 'add table ip {n}; add chain ip {n} f {{ type filter hook forward priority 0; }}; "
           f"add rule ip {n} f ip saddr {s.ip(n)} {what} drop; add rule ip {n} f ip daddr {s.ip(n)} {what} drop'")

    def mend(s, n): s.fault("link mended", n); sh(f"nft delete table ip {n}")
    def copy(s, n): shutil.rmtree(to := s.dir / f"{n}.copy", ignore_errors=True); sh(f"cp -a --sparse=always {s.state(n)} {to}")
    def put_back(s, n): s.fault("old disk", n); shutil.rmtree(s.state(n)); sh(f"cp -a --sparse=always {s.dir}/{n}.copy {s.state(n)}")

    def clock(s, n, offset, quiet=False):
        """Step the wall clock that this node's processes see. It needs `clocks`."""
        with open(os.open(s.dir / f"{n}.clock", os.O_RDWR | os.O_CREAT), "wb") as f: f.write(struct.pack("q", offset))
        quiet or s.fault("clock", n, offset=offset)

    def write_keys(s):
        (new := s.dir / "keys.new").write_text("".join(f'{t} = {{ key = "sk-test-key-of-tenant-{t}"{more} }}\n' for t, more in s.tenants.items())); new.rename(s.dir / "keys.toml")

    # PostgreSQL runs on the router, as a primary and an asynchronous replica.

    def psql(s, i, sql, check=True): return sh(f"{PG}/psql -XAt -h 10.0.1.1 -p {(PORT + 100) + i} -U postgres -c \"{sql}\"", check).strip()
    def pg_pids(s, i): return [s.db[i].pid, *map(int, sh(f"ps -o pid= --ppid {s.db[i].pid}", False).split())]
    def pg_sig(s, i, number):
        for p in s.pg_pids(i):
            with contextlib.suppress(ProcessLookupError): os.kill(p, number)
    def pg_kill(s, i): s.pg_sig(i, signal.SIGSTOP); s.pg_sig(i, signal.SIGKILL); s.db[i].wait()

    async def pg_start(s, i):
        def up():
            if i not in s.db or s.db[i].poll() is not None:
                s.db[i] = s.spawn([*NOBODY.split(), f"{PG}/postgres", "-D", s.dir / f"pg/{i}", "-p", (PORT + 100) + i, "-h", "10.0.1.1", "-k", "", "-c", "wal_keep_size=256", "-c", "shared_buffers=16MB", "-c", "shared_memory_type=mmap"], f"pg{i}-etcd")
            return s.psql(i, "select 1", False)
        await s.until(lambda: asyncio.to_thread(up), 60, "PostgreSQL")

    async def pg_replica(s):
        i = 1 - s.primary; shutil.rmtree(s.dir / f"pg/{i}", ignore_errors=True)
        await asyncio.to_thread(sh, f"cd /; {NOBODY} {PG}/pg_basebackup -N -R -c fast -h 10.0.1.1 -p {(PORT + 100) + s.primary} -U postgres -D {s.dir}/pg/{i}"); await s.pg_start(i)

    async def pg_failover(s, lag):
        """The replica stops following, and after `lag` seconds takes the place of the killed primary."""
        old, new = s.primary, 1 - s.primary; s.pg_kill(new); await sleep(lag); s.fault("kill", "lpg", lag=lag); s.pg_kill(old); await s.pg_start(new)
        await asyncio.to_thread(s.psql, new, "select pg_promote()"); s.primary = new; s.note("start", node="lpg"); await s.pg_replica()

    # The operator

    def plan(s, seed, rings=None, reload="", limits="", name="m"):
        model = s.dir / "models" / f"m{seed}"
        if not model.exists():
            subprocess.run([RS, "stand-in", model, "--layers", str(LAYERS), "--seed", str(seed), "--layer-mb", str(s.fetch_mb)], check=True, capture_output=True)
        text = f'name="{name}"\nmodel="{model}"\n[stand_in]\n{s.stand_in}\n[reload]\n{reload}\n[limits]\n{s.limits}\n{limits}\n'
        for name, (hosts, standby) in (rings or s.rings).items():
            k = LAYERS // len(hosts)
            stages = ",".join(f'{{host="{h}",layers="{k * i}-{k * i + k - 1}"}}' for i, h in enumerate(hosts))
            text += f'[[rings]]\nname="{name}"\nstandby={json.dumps(standby)}\nstages=[{stages}]\n'
        (path := s.dir / f"p{uuid.uuid4().hex[:6]}.toml").write_text(text)
        return path

    async def cmd(s, *a, quiet=False, limit=280, keep=True, cluster=True, **about):
        """Run a command with --json. The result is its object, with `rc` and its last words `err`."""
        a = list(map(str, a)); began = now()
        p = await asyncio.create_subprocess_exec(s.program.get("l1", RS), *a, *["--cluster", str(s.dir / "c")] * cluster, "--json", stdin=subprocess.DEVNULL, stdout=-1, stderr=-1)
        try:
            out, err = await asyncio.wait_for(p.communicate(), limit)
        except (TimeoutError, asyncio.CancelledError) as e:
            with contextlib.suppress(ProcessLookupError): p.kill()
            await p.wait()
            if isinstance(e, asyncio.CancelledError): raise
            out, err = b'{"hung": true}', b""
        try: j = json.loads(out)
        except ValueError: j = {"not_json": out.decode()}
        j.update(rc=p.returncode, err=err.decode()[-400:]); a = [x.replace(f"{s.dir}/", "") for x in a]
        if keep: s.note("cmd", args=a, began=began, result=j, **about)
        if not quiet: log(*a, f"({now() - began:.1f} s)", str({k: v for k, v in j.items() if k != "err"})[:330])
        return j

    async def load(s, seed, *options, limit=280, **k):
        return await s.cmd("load", await asyncio.to_thread(s.plan, seed, **k), *options, limit=limit, seed=seed, model=k.get("name", "m"),
                           reload=k.get("reload", ""), rings=k.get("rings") or s.rings)

    async def status(s): return await s.cmd("status", quiet=True, keep=False)
    async def usage(s, *a, **about): return await s.cmd("usage", *a, quiet=True, limit=90, **about)

    async def until(s, test, limit, what):
        end = now() + limit
        while not (got := await r if asyncio.iscoroutine(r := test()) else r):
            need(now() < end, f"gave up waiting for {what}"); await sleep(.25)
        return got

    async def joined(s, *names, limit=60):
        async def test(): return {n["name"] for n in (await s.status()).get("nodes", []) if n.get("connected")} >= set(names)
        await s.until(test, limit, f"{names} to join")

    def bg(s, co): s.tasks.add(t := asyncio.create_task(co)); t.add_done_callback(s._done); return t

    def _done(s, t):
        s.tasks.discard(t)
        if not t.cancelled() and t.exception():
            s.note("harness_error", text=repr(t.exception())); traceback.print_exception(t.exception())

    async def __aenter__(s):
        s.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, force_close=True), timeout=aiohttp.ClientTimeout(sock_connect=4))
        try:
            sh(f"mount -t tmpfs none /dev/shm; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward; mkdir {s.dir}/models {s.dir}/disks; "
               f"mount --bind {s.dir}/disks {s.dir}/disks; mount --make-shared {s.dir}/disks")
            for n in s.names:
                s.state(n).parent.mkdir(); (s.dir / f"{n}.boot").write_text(f"{uuid.uuid4()}\n")
                if s.disks: sh(f"mkfs.ext4 -q -m0 -E lazy_journal_init=1 {s.dir}/{n}.img 2G"); s.mount(n)
                s.state(n).mkdir(0o700)
            s.hold = {n: s.spawn(["unshare", "--net", "--mount", "--propagation", "slave", "sleep", "infinity"], "hold").pid for n in s.names}
            await s.until(lambda: all(Path(f"/proc/{p}/comm").read_text() == "sleep\n" for p in s.hold.values()), 20, "namespaces")
            for n in s.names:
                hide = f"; mount -t tmpfs none {s.dir}/models" * bool(s.fetch_mb and n not in s.loaders)
                sh(f"{' '.join(s.on(n))} sh -ec 'mount -t tmpfs none /dev/shm; mount --bind {s.dir}/{n}.boot /proc/sys/kernel/random/boot_id{hide}'")
            s.node_of = {os.readlink(f"/proc/{p}/ns/net"): n for n, p in s.hold.items()}
            for i, n in enumerate(s.names, 1):
                sh(f"ip link add name to-{n} mtu 9000 type veth peer name eth0 mtu 9000 netns {s.hold[n]}; "
                   f"ip address add 10.0.{i}.1/24 dev to-{n}; ip link set to-{n} up; {' '.join(s.on(n))} sh -c "
                   f"'ip address add {s.ip(n)}/24 dev eth0; ip link set eth0 up; ip link set lo up; ip route add default via 10.0.{i}.1'")
            (s.dir / "keys.toml").write_text("".join(f'{t} = {{ key = "sk-test-key-of-tenant-{t}"{more} }}\n' for t, more in s.tenants.items()))
            for n in s.names: s.clock(n, 0, True)
            if s.clocks: subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", s.dir / "clock.so"], input=FAKE_CLOCK.encode(), check=True)
            if s.pg:
                s.dir.chmod(0o755); sh(f"cd /; mkdir {s.dir}/pg; chown 65534 {s.dir}/pg; {NOBODY} {PG}/initdb -N -A trust -U postgres {s.dir}/pg/0; printf 'host all all 10.0.0.0/16 trust\\nhost replication all 10.0.0.0/16 trust\\n' >> {s.dir}/pg/0/pg_hba.conf")
                await s.pg_start(0); s.psql(0, "CREATE ROLE ringserve LOGIN IN ROLE pg_read_all_stats"); s.psql(0, "CREATE DATABASE ringserve OWNER ringserve"); await s.pg_replica()
                s.store = ["--store", f"postgresql://ringserve@10.0.1.1:{PORT + 100},10.0.1.1:{PORT + 101}/ringserve"]
            if s.has_etcd:
                await s.cmd("store", "write", s.dir / "c/store", "--members", ",".join(map(s.ip, s.loaders)), "--in-place", keep=False, cluster=False)
                s.store = ["--store", f"@{s.dir}/c/store/loaders/url"]
                for n in s.loaders: s.start_member(n)
            for _ in range(30 if s.has_etcd else 1):
                j = await s.cmd("init", "--loaders", ",".join(f"{s.ip(n)}:{PORT}" for n in s.loaders), *(s.store or ["--name", "l1", "--state-dir", s.state("l1") / "node"]), quiet=True, keep=False)
                if j["rc"] == 0: break
                await sleep(2)
            need(j["rc"] == 0, f"init: {j}")
            for n in s.names: s.start(n)
            await s.joined(*s.hosts, *s.gws, limit=120)
        except BaseException:
            await s.__aexit__(); raise
        return s

    async def __aexit__(s, *_):
        for t in (tasks := list(s.tasks)): t.cancel()
        await asyncio.gather(*tasks, return_exceptions=True); await s.http.close()
        for n in list(s.frozen): s.thaw(n)
        for n in s.hold: s.sig(n, signal.SIGKILL)
        for i in s.db: s.pg_kill(i)
        await sleep(.5)
        for f in [*s.dir.glob("*.log"), *s.dir.glob("disks/*/state/node/*.log")]:
            if "Traceback" in (text := f.read_text(errors="replace")):
                s.note("traceback", node=f.name, text=text[max(0, text.index("Traceback") - 300):][:3000]); log("a traceback in", f.name)
        if s.out:
            for n in s.gws:
                with contextlib.suppress(OSError): s.note("access", node=n, lines=[json.loads(l) for l in open(s.state(n) / "node/access.jsonl", errors="replace") if l.endswith("}\n") and l.startswith("{") and l.count("{") == 1])
            for f in s.dir.glob("*.log"):
                text = f.read_text(errors="replace"); s.note("log", node=f.stem, has_key="sk-test-key" in text, has_answer=bool(re.search(r"( ([bdfghjklmnprstvz][aeio]){3}){3}", text)),
                                                             loud=[l[:400] for l in text.splitlines() if '"error"' in l[:90] or '"critical"' in l[:90] or not l.startswith("{")][:20])
            s.out.close()
        if keep := os.environ.get("KEEP"): sh(f"mkdir -p {keep}; cp {s.dir}/*.log {keep}; for n in {' '.join(s.gws)}; do cp {s.dir}/disks/$n/state/node/access.jsonl {keep}/$n.access; done", False)
        sh(f"umount -lR {s.dir}/disks", False); shutil.rmtree(s.dir, ignore_errors=True)

    # The client

    def post(s, gw, path, **how):
        if gw != "any": return s.http.post(f"http://{s.ip(gw)}:{PORT}/v1/{path}", read_bufsize=2**20, **how)
        if not hasattr(s, "shipped"):
            import httpx2
            from ringserve.client.transport import AsyncTransport
            s.shipped = httpx2.AsyncClient(transport=AsyncTransport([f"http://{s.ip(g)}:{PORT}" for g in s.gws]), base_url="http://any", timeout=None, trust_env=False)
        return Shipped(s.shipped, path, **how)

    async def get(s, gw, page, **k):
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(3), s.http.get(f"http://{s.ip(gw)}:{PORT}{page}", **k) as z: return z.status, await z.text()
        return 0, ""

    async def ask(s, q, tenant="a", gw=None, key=None, leave=None, generation=None, kind="new", drop=0, resume=False, copy=False, pauses=(0, 0, .1, 1), watch=None, **about):
        """One answer. With `resume`, a broken or silent stream goes on by Last-Event-ID; `drop` is the chance of breaking after an event."""
        api, wire, count, pieces = q["api"], wire_of(q), q["n"] * len(q["prompts"]), []
        r = dict(q=q, tenant=tenant, gw=gw or random.choice(s.gws), key=key, asked=generation, kind=kind, sent=now(), copy=copy, status=0, end="", code="", message="",
                 usage=None, ids=[], gens=[], tries=[], first=0, last=0, gap=0, after_finish=False, texts=[""] * count, finishes=[None] * count, events=[],
                 token_ids=[[] for _ in range(count)], tiers=[], models=[], **about)
        headers = {"Authorization": f"Bearer sk-test-key-of-tenant-{tenant}"}
        if key: headers["Idempotency-Key"] = key
        if generation: headers["Ringserve-Generation"] = str(generation)
        if copy: headers["Ringserve-Copy"] = "true"
        if watch is not None: watch.append(r)

        def add(field, value):
            if value is not None and value not in r[field]: r[field].append(value)

        def named(z):
            add("ids", z["id"]); add("gens", int(re.search(r"\d+", z["id"])[0])); add("models", z.get("model")); add("tiers", z.get("service_tier"))
            if z.get("system_fingerprint"): add("gens", int(z["system_fingerprint"].split("-")[1]))

        def text(t, i=0):
            if t:
                at = now(); r["after_finish"] |= bool(r["finishes"][i]); r["texts"][i] += t
                r.update(gap=max(r["gap"], at - r["last"]) if r["first"] else 0, first=r["first"] or at, last=at)

        def finish(why, i=0): r["after_finish"] |= bool(r["finishes"][i]); r["finishes"][i] = why

        def take(c):
            """Returns whether this event ends the stream."""
            t = c.get("type")
            if api in ("chat", "completions"):
                named(c)
                if u := c.get("usage"): r["usage"] = [u["prompt_tokens"], (u.get("prompt_tokens_details") or {}).get("cached_tokens"), u["completion_tokens"]]
                for x in c["choices"]:
                    d = x.get("delta") or x.get("message") or {}
                    if d.get("role"): r["events"].append(f"role {x['index']}")
                    text(x.get("text") or d.get("content"), x["index"]); r["token_ids"][x["index"]] += x.get("token_ids") or []
                    if x.get("finish_reason"): finish(x["finish_reason"], x["index"])
            elif api == "responses":
                if "sequence_number" in c: r["events"].append(c["sequence_number"])
                if t == "response.output_text.delta": text(c["delta"])
                if z := c.get("response") if q["stream"] else c:
                    named(z)
                    if u := z["usage"]:
                        whole = "".join(p["text"] for o in z["output"] for p in o["content"])
                        if q["stream"]: r["after_finish"] |= whole != r["texts"][0]
                        else: text(whole)
                        finish("stop" if z["status"] == "completed" else "length")
                        r["usage"] = [u["input_tokens"], (u.get("input_tokens_details") or {}).get("cached_tokens"), u["output_tokens"]]; return True
            else:
                if t not in ("content_block_delta", "ping"): r["events"].append(t)
                if t == "message_start": named(c["message"])
                if t == "message": named(c); text("".join(x["text"] for x in c["content"]))
                if t == "content_block_delta": text(c["delta"]["text"])
                if t in ("message", "message_delta"):
                    u = c["usage"]; finish("length" if c.get("delta", c)["stop_reason"] == "max_tokens" else "stop")
                    r["usage"] = [u["input_tokens"] + (u.get("cache_read_input_tokens") or 0), u.get("cache_read_input_tokens"), u["output_tokens"]]
                return t == "message_stop"

        def error(end, e): r.update(end=end, code=e.get("code") or "", message=e.get("message") or "", error=e)

        async def attempt():
            r.update(end="", code="", message="", status=0); path = "chat/completions" if api == "chat" else api
            r["tries"].append(a := dict(gw=r["gw"], at=now(), had=sum(map(len, r["texts"])) // 7, pieces=len(pieces), silence=0, head_at=0, headers={}, first=0))
            try:
                async with s.post(r["gw"], path, json=wire | ({"ringserve_copy": " ".join(pieces)} if pieces else {}), headers=headers) as z:
                    a.update(head_at=now(), headers={h: z.headers.get(h) for h in ("X-Request-Id", "Ringserve-Generation", "Ringserve-Label", "Retry-After")}); r["status"] = z.status
                    if z.status != 200: return error("refused", (await z.json())["error"])
                    if not q["stream"]: take(await z.json()); r["end"] = "ok"; r["first"] = r["first"] or now(); return
                    heard, event, fresh, r["end"] = now(), {}, [], "cut"
                    while True:
                        try:
                            async with asyncio.timeout(12 if resume and "Last-Event-ID" in headers else None): line = await z.content.readline()
                        except TimeoutError: r["end"] = "silent"; z.close(); return
                        if not line: return
                        a["silence"] = max(a["silence"], now() - heard); heard = now()
                        if line.startswith(b": copy ") and line.endswith(b"\n"):
                            fresh.append(line[7:].decode().strip())
                            if "Last-Event-ID" in headers and len(r["tries"]) < 6 and not callable(drop) and random.random() < 2 * drop:  # The copy is ahead of the events.
                                pieces.extend(fresh); r["end"] = "dropped"; z.close(); return
                            continue
                        if line != b"\n": k, _, v = line.decode().rstrip("\n").partition(": "); event[k] = v; continue
                        e, event = event, {}
                        if "data" not in e: continue
                        if e["data"] == "[DONE]": r["end"] = "ok" if all(r["finishes"]) else "cut"; return
                        c = json.loads(e["data"])
                        if c.get("error") or c.get("type") == "error":
                            if "sequence_number" in c: r["events"].append(c["sequence_number"]); r["errors_numbered"] = r.get("errors_numbered", 0) + 1
                            return error("error", c.get("error") or c)
                        pieces.extend(fresh); fresh = []; a["first"] = a["first"] or now()
                        if "id" in e: r["last_id"] = headers["Last-Event-ID"] = e["id"]
                        if take(c): r["end"] = "ok"; return
                        if len(r["tries"]) < 6 and (drop(r) if callable(drop) else random.random() < drop): r["end"] = "dropped"; z.close(); return
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError): r["end"] = "noconn"
            except (aiohttp.ClientError, json.JSONDecodeError, ConnectionError) as e: r.update(end="broken", message=repr(e))
            finally: a.update(end=r["end"], status=r["status"], code=r["code"], message=r["message"][:160], ended=now())

        try:
            async with asyncio.timeout(leave or 330):
                await attempt()
                while resume and "Last-Event-ID" in headers and len(r["tries"]) < 15 and (r["end"] in ("dropped", "broken", "noconn", "silent") or r["code"] in ("stream_resumed", "gateway_stopping")):
                    await sleep(random.choice(pauses)); r["gw"] = random.choice([g for g in s.gws if g != r["gw"] or r["end"] == "dropped"] or s.gws); await attempt()
        except TimeoutError: r["end"] = "left" if leave else "hang"
        except asyncio.CancelledError: r["end"] = "left"; raise
        finally:
            for i, t in enumerate(r["texts"] if q["extra"].get("echo") else []):
                echo = q["prompts"][i // q["n"]][0]["content"]; r["texts"][i] = t.removeprefix(echo)
                if (t or r["end"] == "ok") and not t.startswith(echo): r["bad_echo"] = True
            r.update(ended=now()); s.note("request", **r)
        return r

    async def again(s, r, key=None, **more):
        """Send the same body again, by its own key or else by its completion's id."""
        return await s.ask(r["q"], r["tenant"], key=key or r["key"] or r["ids"][0], **{"generation": r["asked"], "kind": "resend", **more})


def run(main):
    """`main` returns (whether the bug showed, what it saw). Exit 1 for the bug, 0 for none, 2 for the harness."""
    try:
        shown, saw = asyncio.run(main())
    except Exception as e:
        traceback.print_exc(); print("HARNESS FAILED:", e); sys.exit(2)
    print("BUG:" if shown else "OK:", saw); sys.exit(1 if shown else 0)
