"""A cluster under `ringserve up`, raw clients, and checks against `reference` and `usage`."""

import http.client, json, os, shutil, signal, subprocess, sys, time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

PROGRAM = os.environ.get("PROGRAM", str(Path(sys.executable).with_name("ringserve")))
KEYS = {t: f"sk-{t}-0123456789abcdef0123456789" for t in ("a", "b")}
PATHS = {"chat": "chat/completions"}
BAD = []


def expect(that, held, *evidence):
    if not held:
        BAD.append(that)
    print(time.strftime("%T"), "ok    " if held else "BROKEN", that, *([] if held else evidence), flush=True)
    return held


def until(holds, seconds=120):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(0.2)
    return got


def plan(path, model, rings, extra="", name="m", standby=()):
    text = f'name = "{name}"\nmodel = "{model}"\n{extra}\n'
    for ring, stages in rings.items():
        rows = ", ".join(f'{{ host = "{h}", layers = "{l}" }}' for h, l in stages)
        text += f'[[rings]]\nname = "{ring}"\nstandby = {json.dumps(list(standby))}\nstages = [{rows}]\n'
    Path(path).write_text(text)
    return path


class Cluster:
    def __init__(self, folder, fresh=True, program=PROGRAM):
        if fresh:
            shutil.rmtree(folder, ignore_errors=True)
            os.makedirs(folder)
        os.chdir(folder)
        self.program, self.mine, self.nodes = program, [], {}
        Path("keys.toml").write_text("".join(f'{t} = "{k}"\n' for t, k in KEYS.items()))

    def raw(self, *words, stdin=""):
        return subprocess.run([self.program, *map(str, words)], input=stdin, capture_output=True, text=True)

    def run(self, *words):
        done = self.raw(*words, "--json")
        return json.loads(done.stdout or "{}") | {"rc": done.returncode, "said": done.stderr[-500:]}

    def spawn(self, argv, log):
        with open(log, "a") as out:
            self.mine.append(subprocess.Popen(argv, stdout=out, stderr=out, stdin=subprocess.DEVNULL))
        return self.mine[-1]

    def up(self, *words):
        (listing := Path(".ringserve/nodes.json")).unlink(missing_ok=True)
        self.parent = self.spawn([self.program, "up", *map(str, words), "--api-keys", "keys.toml"], "up.txt")
        until(lambda: listing.exists() or self.parent.poll() is not None, 400)
        listed = json.loads(listing.read_text())
        self.gateways, self.nodes = listed["gateways"], {n["name"]: n for n in listed["nodes"]}
        assert until(self.healthy, 400), Path("up.txt").read_text()

    def healthy(self, *gateways):
        with suppress(OSError, http.client.HTTPException):
            return all(get(g + "/health")[0] == 200 for g in gateways or self.gateways)

    def role(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def family(self, name):
        with suppress(psutil.Error):
            return [p := psutil.Process(self.nodes[name]["pid"]), *p.children(recursive=True)]
        return []

    def signal(self, how, *names):
        for each in [p for name in names for p in self.family(name)]:
            with suppress(psutil.Error):
                each.send_signal(signal.Signals["SIG" + how])

    def start(self, *names):
        for name in names:
            self.nodes[name]["pid"] = self.spawn(self.nodes[name]["argv"], f"{name}.txt").pid

    def reference(self, model, api, bodies, *more):
        api = ["--api", api] * (api in ("responses", "messages"))
        lines = "".join(json.dumps({k: v for k, v in b.items() if "stream" not in k}) + "\n" for b in bodies)
        done = self.raw("reference", model, *api, *more, stdin=lines)
        assert not done.returncode, done.stderr + done.stdout[-500:]
        return [json.loads(line) for line in done.stdout.splitlines()]

    def stop(self):
        self.parent.send_signal(signal.SIGINT)
        self.parent.wait()

    def close(self):
        family = psutil.Process().children(recursive=True)
        for each in family:
            with suppress(psutil.Error):
                each.send_signal(signal.SIGCONT)
        for each in self.mine:
            each.terminate()
        for each in psutil.wait_procs(family, 15)[1]:
            with suppress(psutil.Error):
                each.kill()
        print("BROKEN:", BAD)


def get(url, headers={}, body=None, timeout=60):
    url = urlsplit(url)
    link = http.client.HTTPConnection(url.netloc, timeout=timeout)
    link.request("GET" if body is None else "POST", url.path + "?" * bool(url.query) + url.query, body, headers)
    got = link.getresponse()
    return got.status, got.read()


def take(got, item):
    """Adds an event or a whole response of any API."""
    kind = item.get("type") or item.get("object")
    whole = item.get("response") or item.get("message") or item
    if mark := whole.get("system_fingerprint"):
        got["id"] = whole["id"]
        got.setdefault("generations", set()).add(mark)
    if item.get("error"):
        got["error"] = item["error"]
    def add(index, text, ids=()):
        got["texts"][index] = got["texts"].get(index, "") + (text or "")
        got["ids"].setdefault(index, []).extend(ids or ())
    for choice in item.get("choices", ()):
        part = choice.get("delta") or choice.get("message")
        add(choice["index"], part.get("content") if part else choice.get("text"), choice.get("token_ids"))
    if kind == "response.output_text.delta":
        add(0, item["delta"])
    elif kind == "content_block_delta":
        add(0, item["delta"]["text"])
    elif kind == "response":
        add(0, "".join(p["text"] for o in item["output"] for p in o["content"]))
    elif kind == "message":
        add(0, "".join(p["text"] for p in item["content"]))
    if (used := whole.get("usage")) and kind != "message_start":
        got["tokens"] = used.get("completion_tokens", used.get("output_tokens"))
    return got


def blank():
    return {"texts": {}, "ids": {}, "pieces": [], "after": "", "events": 0, "marks": []}


def leg(gateway, tenant, api, body, got=None, leave=None, copy=None, headers={}, timeout=200):
    """One connection. `got` is the stream so far. `leave` is called with it after each event."""
    got = got or blank()
    got.pop("error", None)
    head = {"Authorization": f"Bearer {KEYS[tenant]}", "Ringserve-Copy": "true", **headers}
    head |= {"Last-Event-ID": got["after"]} if got["after"] else {}
    sent = body | ({"ringserve_copy": copy} if copy is not None else {})
    link = http.client.HTTPConnection(urlsplit(gateway).netloc, timeout=timeout)
    began, got["first_s"], got["status"] = time.time(), None, 0
    try:
        link.request("POST", "/v1/" + PATHS.get(api, api), json.dumps(sent), head)
        answer = link.getresponse()
        got["status"], got["label"] = answer.status, answer.getheader("Ringserve-Label")
        if answer.status == 200:
            got["id"] = answer.getheader("X-Request-Id") or got.get("id")
            got["generation"] = answer.getheader("Ringserve-Generation") or got.get("generation")
        if "event-stream" not in answer.getheader("Content-Type"):
            take(got, json.loads(answer.read()))
            got["done"] = "error" not in got
            return got
        lines = []
        for line in answer:
            if line != b"\n":
                lines.append(line.decode().rstrip("\n"))
                continue
            got["pieces"] += [l[7:] for l in lines if l.startswith(": copy ")]
            fields, lines = dict(l.split(": ", 1) for l in lines), []
            if "data" not in fields:
                continue
            got["first_s"] = got["first_s"] or time.time() - began
            if fields["data"] != "[DONE]":
                take(got, json.loads(fields["data"]))
            if "error" in got:
                return got
            got["after"], got["events"] = fields["id"], got["events"] + 1
            last = ("message_stop", "response.completed", "response.incomplete")
            got["done"] = fields["data"] == "[DONE]" or fields.get("event") in last
            if leave and not got["done"] and leave(got):
                return got
    except (OSError, http.client.HTTPException) as error:
        got["broken"] = repr(error)
    finally:
        link.close()
    return got
