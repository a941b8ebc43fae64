"""Judges a record of load.py against ringserve's promises. Imports nothing from ringserve.

    check.py RECORD.jsonl [-v]       prints each broken rule (with -v, every rule); exits 1 if one is broken
    check.py RECORD.jsonl --plant    plants one lie at a time in a copy of the record; exits 1 if one is missed

Rules are named by the ids of the promise list. A known bug or a find of FINDS.md has a rule of its own, which counts as broken.
"""
import functools, json, re, sys, zlib
from collections import Counter, defaultdict
import oracle

CODES = {400: "malformed_request invalid_json invalid_value unsupported_parameter context_length_exceeded", 403: "permission_denied",
         404: "not_found model_not_found generation_not_found", 409: "stream_resumed", 410: "generation_retired resend_expired", 422: "idempotency_key_reused",
         429: "overloaded rate_limit_exceeded", 503: "gateway_full no_ring stalled store_unavailable gateway_stopping too_many_connections"}
ENDS = {"start": ("kill", "SIGKILL", "SIGTERM", "SIGUSR1"), "wake": ("pause",), "heal": ("cut",), "slow ends": ("slow",),
        "disk freed": ("full disk",), "disk thawed": ("frozen disk",), "link mended": ("bad link",)}
LOSSES = ("empty disk", "old disk", "reboot", "full disk")


@functools.cache
def _ids(messages): return oracle.chat_ids(json.loads(messages))
@functools.cache
def _answer(seed, messages, n, sampling_seed, ignore_eos, least): return oracle.answer(seed, 24, _ids(messages), n, sampling_seed, ignore_eos, least)


def reference(seed, q):
    """For each choice: the text, the finish reason, and the tokens, each of which has 7 characters."""
    for p in q["prompts"]:
        for i in range(q["n"]):
            whole, finish = _answer(seed, json.dumps(p), q["max_tokens"], q["seed"] + i, q["ignore_eos"], q["extra"].get("min_tokens", 0)); text, end = whole, len(whole)
            if hits := [(at + len(stop), at) for stop in q["stop"] if (at := whole.find(stop)) >= 0]:
                end, at = min(hits); text, finish = whole[:at], "stop"
            yield text, finish, [zlib.crc32(whole[k:k + 7].encode()) for k in range(0, end, 7)]


def tokens(r): return r.get("made") or sum(len(t) // 7 for t in r["texts"])
def by_id(r): return (r["key"] or "").startswith(("chatcmpl-", "cmpl-", "resp_", "msg_"))
def prompt(r): return sum(len(_ids(json.dumps(p))) for p in r["q"]["prompts"])
def bare(i): return re.sub(r"x\d+$", "", i)
def is_flex(r): return r["q"]["flex"] or r["tenant"] == "f"
def is_first(r): return r["kind"] == "new" and not r.get("twin")


def show(r):
    q = r["q"]; tries = [(a["gw"], round(a["at"], 1), a["had"], a.get("end"), a.get("code") or "") for a in r["tries"]]
    return (f"<{q['model']} {[i[:22] + '..' + i[-6:] for i in r['ids']]} {q['api']} {len(q['prompts'])}x{q['n']} {r['kind']}{' twin' * bool(r.get('twin'))} {r['tenant']} {r['sent']:.1f}-{r['ended']:.1f} first={r['first']:.1f} key={'id' if by_id(r) else (r['key'] or '')[:6]} "
            f"asked={r['asked']} stream={q['stream']} flex={is_flex(r)} copy={r['copy']} stop={bool(q['stop'])} {r['end']} {r['status']} {r['code']} p={prompt(r)} n={tokens(r)}/{q['max_tokens']} usage={r['usage']} tries={tries} {r['message'][:90]}>")


def batch_requests(b):
    """Each answered line of a batch, as a request that took the whole run."""
    for line in b["out"]:
        if line.get("error") or not (z := line["response"]["body"]): continue
        q, u = b["qs"][int(line["custom_id"])], z["usage"]; since, until = b["runs"][0]["began"], b["runs"][-1]["ended"]
        if q["api"] == "responses":
            texts, finishes = ["".join(p["text"] for o in z["output"] for p in o["content"])], ["stop" if z["status"] == "completed" else "length"]
            usage = [u["input_tokens"], (u.get("input_tokens_details") or {}).get("cached_tokens"), u["output_tokens"]]
        else:
            texts, finishes = [x["text"] if "text" in x else x["message"]["content"] or "" for x in z["choices"]], [x["finish_reason"] for x in z["choices"]]
            usage = [u["prompt_tokens"], (u.get("prompt_tokens_details") or {}).get("cached_tokens"), u["completion_tokens"]]
        yield dict(q={**q, "flex": True}, tenant="z", gw="any", key=line["id"], asked=None, kind="batch", sent=since, ended=until, first=0, last=0, gap=0, copy=False, status=200, end="ok", code="", message="", usage=usage,
                   ids=[z["id"]], gens=[int(re.search(r"\d+", z["id"])[0])], tries=[], after_finish=False, texts=texts, finishes=finishes, events=[], token_ids=[], tiers=[z.get("service_tier")], models=[z["model"]])


class Judge:
    def __init__(s, events):
        s.of = defaultdict(list)
        for e in events: s.of[e["type"]].append(e)
        for b in s.of["batch"]: s.of["request"] += batch_requests(b)
        s.judged, s.found, s.setup = Counter(), defaultdict(list), s.of["setup"][0]
        s.rs, s.cmds, s.args = sorted(s.of["request"], key=lambda r: r["sent"]), s.of["cmd"], s.setup["args"]
        s.faults, going = [], []
        for e in events:  # Each fault becomes [from, to, kind, node, other].
            kind = "start" if e["type"] == "start" else e["kind"] if e["type"] == "fault" else None
            if kind in ENDS:
                for f in [f for f in going if f[3] == e["node"] and f[2] in ENDS[kind]]: f[1] = e["t"]; going.remove(f)
            elif kind:
                s.faults.append(f := [e["t"], e["t"], kind, e["node"], e.get("other")])
                if any(kind in v for v in ENDS.values()): f[1] = 1e9; going.append(f)
        s.seen = {}  # When each generation first answered.
        for r in s.rs:
            if r["gens"] and r["first"]: s.seen[r["gens"][0]] = min(s.seen.get(r["gens"][0], 1e9), r["first"])
        s.model = {l[0]: l[2] for e in s.of["status"] for l in e["loads"]}
        s.model |= {c["result"]["generation"]: c["model"] for c in s.cmds if "model" in c and c["result"].get("generation")}
        s.model = {r["gens"][0]: r["q"]["model"] for r in s.rs if r["gens"]} | s.model
        s.sendings = defaultdict(list)
        for r in s.rs:
            if r["key"]: s.sendings[r["tenant"], r["key"]].append(r)
        for part in s.loads, s.answers, s.endings, s.keys, s.order, s.processes, s.usage, s.periods, s.others: part()

    def rule(s, name, ok, *about):
        s.judged[name] += 1
        if not ok: s.found[name].append([x() if callable(x) else x for x in about])

    def older(s, g, n): return g < n and s.model.get(g) == s.model.get(n)
    def during(s, a, b, after=0): return [f for f in s.faults if f[0] <= b and f[1] + after >= a]
    def ran(s, *verbs): return [c for c in s.cmds if c["args"][0] in verbs]
    def changes(s, a, b, after=5): return [c for c in s.cmds if c["args"][0] not in ("usage", "history") and c["began"] <= b and c["t"] + after >= a]
    def name(s, c): return " ".join(x for x in c["args"] if x in ("--amend", "--hold", "--no-wait", "--next", c["args"][0])) + " swap" * ("swap" in c.get("reload", "")) + f" {c.get('model', '')}{c['result'].get('generation', '')} {c['began']:.1f}-{c['t']:.1f}"
    def about(s, r): return lambda: (show(r), [[round(f[0], 1), round(f[1], 1), *filter(None, f[2:])] for f in s.during(r["sent"], r["ended"], 10)][-10:], [s.name(c) for c in s.changes(r["sent"], r["ended"])])

    def is_busy(s, c):
        """Whether an earlier generation, or for a move any, was still answering as the command gave up."""
        g = c["result"].get("generation") if c["args"][0] != "abort" and "--amend" not in c["args"] else None
        return any(r["gens"] and (not g or r["gens"][0] < g) and r["sent"] < c["t"] - 10 * (not g) and r["ended"] > c["t"] - 12 for r in s.rs)

    def loads(s):
        s.seeds, s.complete, s.unloaded, s.rollbacks, s.held, s.aborted = {}, [], {}, {}, {}, {}
        for c in s.cmds:
            j, a = c["result"], c["args"]; g = j.get("generation")
            s.rule("O2 one JSON object, and an exit status that agrees", "not_json" not in j and j["rc"] in (0, 1, 124) and (j["rc"] != 0) == ("error" in j) or "hung" in j, a, j)
            s.rule("O3 a command ends", "hung" not in j, a, c["began"])
            if a[0] == "load" and "--amend" not in a and g:
                s.rule("S8 a number is used once", s.seeds.setdefault(g, c["seed"]) == c["seed"], a, j)
                if "--hold" in a: s.held[g] = [c["began"], 1e9, "30%" in a]
            if a[0] in ("load", "rollback", "promote") and j["rc"] == 0 and not {"--no-wait", "--hold", "--amend", "--until", "--share"} & set(a) and "superseded_by" not in j: s.complete.append((c["t"], g))
            if a[0] in ("load", "unload"): s.rule("O3 load and unload wait for a loader", "no loader answers" not in j.get("error", ""), a, j.get("error"))
            if a[0] in ("load", "rollback", "promote", "replace", "drain", "undrain", "abort") and not s.during(c["began"], c["t"], 60):
                s.rule("G5, G6 with no fault a change ends in time, and a saved one does not fail", s.is_busy(c) if j["rc"] == 124 else not (j["rc"] and g and not re.search("supersed|replaced by|unloaded|rolled back|withdrawn|aborted", j["error"])), s.name(c), j.get("error"))
            if a[0] == "unload": s.rule("B5, G14 unload succeeds", j["rc"] == 0, a, j); s.unloaded.setdefault(int(a[1]), c["t"])
            if a[0] == "rollback" and g: s.rollbacks.setdefault(g, c)
            if a[0] == "abort" and j["rc"] == 0 and g: s.aborted[g] = c["t"]
        for g, span in s.held.items(): span[1] = min((c["began"] for c in s.ran("promote") if c["t"] > span[0] and c.get("model") == s.model[g]), default=1e9)
        s.rollbacks = {g: c for g, c in s.rollbacks.items() if g not in s.seeds}  # One that names what serves changes nothing.
        s.unnamed = {}
        for g in sorted(set(s.seen) - set(s.seeds)):  # A rollback's weights are those that its longest answer matches.
            r = max((r for r in s.rs if r["gens"] == [g]), key=lambda r: (len(r["texts"][0]) > 6, -prompt(r)))
            match = [seed for seed in range(1, max(s.seeds.values()) + 4) if next(reference(seed, r["q"]))[0].startswith(r["texts"][0])]
            s.rule("B1 an answer equals the reference", match, lambda: show(r))
            if len(match) != 1: continue
            s.seeds[g] = match[0]; c = s.rollbacks.get(g)
            s.rule("G17 a rollback stays within its model", any(s.seeds[x] == match[0] and s.model[x] == s.model[g] for x in s.seeds if x != g), g, match)
            if c and c["args"][1].isdigit():
                if int(c["args"][1]) in s.seeds: s.rule("G11 a rollback loads its target", s.seeds[int(c["args"][1])] == match[0], c["args"], g, match)
            elif c:
                done = sorted({n for t, n in s.complete if t < c["began"] and s.older(n, g)})
                last = [x for x in s.ran("load", "rollback", "unload") if x["began"] < c["t"] and x is not c and "--amend" not in x["args"] and x.get("model") == s.model[g]][-2:]
                if len(done) > 1 and [x["result"].get("generation") for x in last] == done[-2:] and all(x["args"][0] == "load" for x in last):
                    s.rule("G11 a rollback loads its target", s.seeds[done[-2]] == match[0], c["args"], g, done, match)
            if not (c and c["args"][1].isdigit()):
                since = min(t for t in [c["began"] if c else 1e9, s.seen[g]]); named = [x for x in s.rollbacks if x < g and s.seeds.get(x) == match[0] and s.rollbacks[x]["args"][1].isdigit()]
                gone = [x for x, t in s.unloaded.items() if t < since and s.seeds.get(x) == match[0] and x >= max(named, default=0)]
                s.rule("G13 unloaded weights do not start again unless named", not gone, g, gone)
        for c in s.ran("load"):
            if c["result"]["rc"] == 1 and " failed: " in c["result"]["error"] and (g := c["result"].get("generation")) and (good := [n for t, n in s.complete if t < c["began"] and s.older(n, g)]):
                until = min((x["began"] for x in s.ran("load", "rollback", "promote") if x["began"] > c["began"] and x.get("model") == c["model"]), default=1e9)
                for r in s.rs:
                    if c["t"] + 3 < r["sent"] and 0 < r["first"] < until and is_first(r) and not r["asked"] and r["q"]["model"] == c["model"] and r["gens"][0] in s.seeds and max(good) in s.seeds and max(good) == max(x for x in s.seen if s.older(x, g) and x not in s.held):
                        s.rule("G9, G10 after a failed load the last good weights answer", s.seeds[r["gens"][0]] == s.seeds[max(good)], s.about(r), s.name(c), c["result"])
        if h := s.ran("history"):
            text = json.dumps(h[0]["result"])
            for c in s.ran("load", "rollback"):
                if g := c["result"].get("generation"): s.rule("B3, O4 a saved load is in the history", f'"generation": {g},' in text, s.name(c))

    def answers(s):
        first = defaultdict(list)
        for r in s.rs:
            for p in r["q"]["prompts"]: first[r["tenant"], r["q"]["extra"].get("cache_salt"), p[0]["content"][:30]].append(r)
        for r in s.rs:
            if not r["gens"]: continue
            g, q, about = r["gens"][0], r["q"], s.about(r)
            s.rule("B1 one generation and id in an answer", len(r["gens"]) == len(r["ids"]) == 1 and not r["after_finish"], about)
            for a in r["tries"]:
                h = a["headers"]
                if a.get("status") == 200 and (h["Ringserve-Generation"] or a["head_at"] - a["at"] < 39):
                    s.rule("A1 headers name the generation and id", (h["Ringserve-Generation"], h["X-Request-Id"]) == (str(g), r["ids"][0]), about, h)
                    if g in s.seeds: s.rule("G23 the label stays with the weights", h["Ringserve-Label"] == f"w{s.seeds[g]}", about, h, s.seeds[g])
            s.rule("G17 only the named model answers", [s.model[g]] == [q["model"]] == r["models"], about)
            s.rule("K6 a key uses only its models", r["tenant"] != "o" or q["model"] == "m", about)
            if q["api"] == "chat" and r["end"] == "ok": s.rule("K1 flex work repeats its tier", ("flex" in r["tiers"]) == is_flex(r), about, r["tiers"])
            if q["extra"].get("echo"): s.rule("A8 an echo is the prompt, once", not r.get("bad_echo"), about)
            if r["asked"]: s.rule("A1 only the named generation answers", g == r["asked"], about)
            if g in s.held and r["first"] and r["first"] < s.held[g][1] and is_first(r):
                if r["asked"]: s.rule("K6 only a scorer names a held generation", r["tenant"] == "s", about)
                elif not s.held[g][2]: s.rule("G15 with no share, only the header reaches a canary", False, about)
            if g not in s.seeds: continue
            right = list(reference(s.seeds[g], q)); e = r["events"]; is_prefix = all(t.startswith(x) for (t, _, _), x in zip(right, r["texts"]))
            if len(r["tries"]) > 1 or r["gw"] == "any" and q["stream"]:
                in_order = e == list(range(len(e))) or r.get("errors_numbered") and sorted(set(e)) == list(range(len(set(e)))) if q["api"] == "responses" else len(e) == len(set(e))
                s.rule(f"F14{', F24' * r['copy']}{', F15' * (r['gw'] == 'any')} a resumed stream repeats and skips nothing", is_prefix and in_order, about, e[:30])
            if r["end"] != "ok": s.rule("A4 a cut stream is a prefix", is_prefix, about); continue
            r["made"] = sum(len(x[2]) for x in right)
            s.rule("B1 an answer equals the reference" if len(right) == 1 else "A7 choice i has the seed plus i", [x[:2] for x in right] == list(zip(r["texts"], r["finishes"])), about)
            if q["extra"].get("return_token_ids"): s.rule("A22 every sampled token is listed", [x[2] for x in right] == r["token_ids"], about, [len(x) for x in r["token_ids"]])
            s.rule("U3 an answer's own usage", r["usage"] and (r["usage"][0], r["usage"][2]) == (prompt(r), r["made"]) and (r["usage"][1] or 0) < prompt(r), about)
            if r["usage"] and (r["usage"][1] or 0) > 2 and len(q["prompts"]) == 1:
                s.rule("X10 a cache hit needs another request of that tenant and salt", any(x["sent"] < r["ended"] and x["q"] != q for x in first[r["tenant"], q["extra"].get("cache_salt"), q["prompts"][0][0]["content"][:30]]), about)
        talks = defaultdict(list)
        for r in s.rs:
            if r.get("talk") and r["end"] == "ok" and is_first(r): talks[r["talk"]].append(r)
        for rs in talks.values():
            for a, b in zip(rs, rs[1:]):
                for g, (since, until, _) in s.held.items():
                    ended = min([until] + [c["began"] for c in s.cmds if c["began"] > since and c["args"][0] in ("abort", "rollback", "load", "unload")])
                    ready = max(c["t"] for c in s.ran("load") if c["result"].get("generation") == g and "--hold" in c["args"])
                    if ready < a["sent"] and b["first"] < ended and s.model[g] == a["q"]["model"] and not (a["asked"] or b["asked"] or s.during(a["sent"], b["ended"], 20)) and b["turn"] == a["turn"] + 1 and "completions" not in (a["q"]["api"], b["q"]["api"]) and a["texts"][0]:
                        s.rule("G15 later turns stay on their side", (a["gens"] == [g]) == (b["gens"] == [g]), s.about(a), s.about(b))

    def endings(s):
        for r in s.rs:
            about, q, faults = s.about(r), r["q"], s.during(r["sent"], r["ended"], 20)
            s.rule("B6 no request hangs", r["end"] != "hang", about)
            for a in r["tries"]:
                own = [f for f in s.during(a["at"], a.get("ended", r["ended"]), 8) if f[3] == a["gw"] or a["gw"] == "any" and f[3][0] == "g"]
                s.rule("A4, B6 a stream ends whole or in an error", a.get("end") != "cut" or r["end"] == "left", about)
                s.rule("A4, B6 a connection breaks only with its gateway", own or a.get("end") not in ("broken", "noconn", "silent") or not q["stream"] and is_flex(r) and a["head_at"], about)
                if q["stream"] and a["head_at"] and not own: s.rule("A4, K2 a status line by 40 s, and no silence over 10 s", a["head_at"] - a["at"] < 43 and (a["silence"] < 11 or a["gw"] == "any"), about, a)
                if a.get("status", 0) > 200:
                    s.rule("A5 an error's code and headers", (a["code"] in CODES.get(a["status"], "").split() or q["api"] == "messages" and a["status"] in CODES) and (a["status"] not in (429, 503) or a["headers"]["Retry-After"]), about, a)
            own = [f for f in faults if f[3] in {a["gw"] for a in r["tries"]} or r["gw"] == "any" and f[3][0] == "g"]
            if q["stream"] and not own and not is_flex(r):
                wait = max(r["gap"], (r["first"] or r["ended"]) - r["sent"], r["ended"] - (r["last"] or r["ended"]))
                s.rule("F1 no wait over 180 s and twice the load time", wait < 183 + 2 * s.args["load_s"], about, wait)
            if q["stream"] and not is_flex(r) and not faults and len(r["tries"]) == 1 and r["gw"] != "any" and not any("swap" in c.get("reload", "") for c in s.changes(r["sent"], r["ended"], 30)):
                s.rule("F2 a prompt starts or is refused within 60 s", (r["first"] or r["ended"]) - r["sent"] < 66, about)
                s.rule("F17 a refusal for load is a 429, and no error event", not (r["end"] == "error" and r["code"] == "overloaded"), about)
                if r["first"]: s.rule("F21 a begun answer pauses for under 2 minutes", r["gap"] < 120, about)
            if is_flex(r) and r["kind"] == "new": s.rule("K1 flex work is not refused for load", r["code"] not in ("overloaded", "rate_limit_exceeded"), about)
            if r["code"] == "rate_limit_exceeded": s.rule("K7 only a limited tenant gets rate_limit_exceeded", r["tenant"][0] in "cdet", about)
            if r["status"] == 403: s.rule("K6 403 only for another model or a held generation", r["tenant"] == "o" and q["model"] != "m" or r["asked"] in s.held and r["tenant"] != "s", about)
            unloads = [c for c in s.ran("unload") if c["began"] < r["ended"] + 1 and c["t"] > r["sent"] - 40]
            outage = [c for c in s.changes(r["sent"], r["ended"], 30) if "swap" in c.get("reload", "") or c["args"][0] == "rollback" and s.args["strategy"] == "swap"]
            rivals = [x for x in s.sendings[r["tenant"], r["key"]] + s.sendings[r["tenant"], (r["ids"] or [0])[0]] if x is not r] if r["code"] == "stream_resumed" else []
            fine = r["end"] in ("ok", "left") or any(x["sent"] < r["ended"] and x["ended"] > r["sent"] for x in rivals)
            is_begun = any(r["texts"]); resumed = "resumed " * (len(r["tries"]) > 1 or r["gw"] == "any"); own *= r["gw"] != "any"
            if r["end"] == "noconn" and len(r["tries"]) == 15: pass  # Every gateway was down for as long as the client tried.
            elif s.args.get("drain_s") and s.changes(r["sent"], r["ended"], 30) and r["code"] == "generation_retired" or any(f[1] - f[0] > 30 and f[3][0] == "h" for f in faults): pass
            elif resumed and r["gens"] and r["code"] == "generation_retired" and any(g > r["gens"][0] and c["began"] < r["ended"] for g, c in s.rollbacks.items()):
                s.rule("G12, F14 a begun stream can be resumed in a rollback", False, about)
            elif resumed and is_begun and r["code"] == "overloaded" and r["tenant"][0] in "cet":
                s.rule("F14 a limited tenant's stream can be resumed", False, about)
            elif resumed and is_begun and r["code"] == "overloaded":
                s.rule("F14 a cut stream can be resumed on a busy ring", False, about)
            elif not faults and not unloads:
                if is_begun: s.rule(f"G20{', F14' * bool(resumed)} with no fault a begun {resumed}answer is finished", fine, about)
                elif r["kind"] == "new" and not r["asked"] and not outage and r["status"] not in (400, 403, 429):
                    s.rule("G6 with no fault a change fails no request", fine, about)
            elif is_begun and not unloads and not (own and r["end"] == "broken" and "last_id" in r and len(r["tries"]) == 1) and not (own and r["end"] == "broken" and "last_id" not in r):
                s.rule(f"F3, F7{', F14' * bool(resumed)} faults that end within 30 s cut no {resumed}stream", fine, about)
            if r["code"] in ("stalled", "no_ring") and q["stream"] and not own and not is_flex(r) and "no model" not in r["message"]:
                s.rule("F1 no request is given up before queue_s", r["ended"] - r["sent"] > 9.5, about)
            if r["kind"] == "last": s.rule("B4 the cluster answers in the end", r["end"] == "ok", about)

    def keys(s):
        texts, owners = defaultdict(set), defaultdict(set)
        for r in s.rs:
            for i in r["ids"]:
                owners[bare(i)].add(r["tenant"])
                if r["end"] == "ok": texts[bare(i)].add(tuple(r["texts"]))
        for i in owners: s.rule("F13 one id has one answer", len(texts[i]) <= 1, i); s.rule("X10 tenants share no id", len(owners[i]) == 1, i)
        for (_, key), rs in list(s.sendings.items()):
            if not key or not rs: continue
            got = [r for r in rs if r["ids"]]
            if len(rs) > 1 or by_id(rs[0]):
                s.rule("F12 a key has one answer", len({bare(r["ids"][0]) for r in got} | ({bare(key)} if by_id(rs[0]) else set())) <= 1, lambda: [s.about(r)() for r in got[:3]])
                s.rule("F12 a key's answers have one id", len({r["ids"][0] for r in got} | ({key} if by_id(rs[0]) else set())) <= 1, lambda: [s.about(r)() for r in got[:3]])
            for r in rs:
                if r["kind"] == "other body" or r["kind"] == "other tenant" and by_id(r): s.rule("F12, X10 another body or tenant gets 422 or a refusal", not r["ids"], s.about(r))
                if r["status"] == 422: s.rule("F12 422 only for another body, tenant or generation", r["kind"].startswith("other") or len({(json.dumps(x["q"]), x["asked"]) for x in rs}) > 1, s.about(r))
                if r["status"] == 410 and not r["asked"] and not r["kind"].startswith("other") and len(r["tries"]) == 1:
                    s.rule("F12 410 only for a key that may have been answered", by_id(r) or got or any(x["end"] in ("left", "broken") for x in rs), lambda: [s.about(x)() for x in rs])
        for r in s.rs:
            if r["status"] == 410 and (m := re.search(r"generation (\d+)", r["message"])):
                g = int(m[1]); later = [c for c in s.ran("load", "rollback", "unload", "abort") if c["began"] < r["ended"] and c.get("model") == s.model.get(g) and "--amend" not in c["args"] and not ("--hold" in c["args"] and s.held.get(c["result"].get("generation"), [0, 0])[1] > r["ended"])
                                      and (c["args"][0] in ("unload", "abort") and c["t"] > s.seen.get(g, 0) or c["result"].get("generation", 1e9) > g)]
                later += [c for c in s.ran("load") if c["result"].get("generation") == g and c["result"]["rc"] == 1 and c["began"] < r["ended"]]
                if g in s.seen: s.rule("A1, F12 no 410 while the generation is the newest", later, s.about(r))

    def order(s):
        for r in s.rs:
            if not r["gens"]: continue
            g, about = r["gens"][0], s.about(r)
            if r["kind"] == "batch": continue
            if not (by_id(r) or r["key"] and s.sendings[r["tenant"], r["key"]][0]["sent"] < r["sent"]):
                s.rule("G1 nothing older after a complete load", not any(t < r["sent"] and s.older(g, n) for t, n in s.complete), about)
                if s.rollbacks: s.rule("G12 nothing rejected after a rollback serves", not any(s.seen.get(n, 1e9) + .3 < r["sent"] and s.older(g, n) and s.seeds.get(g) != s.seeds.get(n) for n in s.rollbacks), about, [(n, s.seen.get(n)) for n in s.rollbacks])
                if g in s.aborted: s.rule("G16 nothing new from an aborted canary", r["sent"] < s.aborted[g], about)
            if g in s.unloaded: s.rule("G14 nothing from an unloaded generation", r["sent"] < s.unloaded[g] and r["last"] < s.unloaded[g] + 5, about, s.unloaded[g])

    def processes(s):
        gone = [(t, [g for g in s.model if s.older(g, n)]) for t, n in s.complete] + [(t, [g]) for g, t in s.unloaded.items()]
        rings = {k: v for m in s.setup["models"].values() for k, v in m.items()}
        for p in s.of["processes"]:
            s.rule("B10 one process for a stage on a host", max(Counter(tuple(x[:4]) for x in p["stages"]).values(), default=1) == 1, p, s.during(p["t"], p["t"], 10))
            if not s.during(p["t"], p["t"], 60) and not any(c["began"] < p["t"] < c["t"] + (60 if c["result"]["rc"] else 5) for c in s.ran("replace")):
                s.rule("B10 one host for a stage, outside moves", max(Counter(tuple(x[:3]) for x in p["stages"]).values(), default=1) == 1, p)
            if not any(f[0] < p["t"] and f[3][0] != "l" for f in s.faults) and not any(c["began"] < p["t"] for c in s.ran("replace")):
                s.rule("B11, F8, F10 with sound hosts a stage runs where the plan says", all(x[3] == rings[x[1]][0][x[2]] for x in p["stages"] if x[1] in rings), p)
            away = {n for f in s.during(p["t"] - 15, p["t"], 8) for n in f[3:]}
            stale = [x for x in p["stages"] if x[3] not in away and not any(n and n[0] == "l" for n in away) and any(t + 15 < p["t"] and x[0] in gs for t, gs in gone)]
            s.rule("B2, G3 no retired stage is alive 15 s on", not stale, p["t"], stale[:3])
        for e in s.of["settled"]:
            want = sorted([x["generation"], x["ring"], x["index"], x["host"]] for x in e["status"].get("stages", []))
            s.rule("B4 the process list converges to the placement", want == [x[:4] for x in e["stages"]] and (e["in_time"] or any(r["gens"] and r["gens"][0] == want[0][0] < want[-1][0] and r["sent"] < e["t"] < r["ended"] + 12 for r in s.rs)), e["t"], want, e["stages"], e["status"].get("problems"))
        ended = {}
        for e in s.of["status"]:
            s.rule("S3, S9 one lost disk never halts the loader", not any(p["kind"] == "halted" for p in e["problems"] or []), e["t"], e["problems"])
            if not s.during(e["began"], e["t"], 10): s.rule("O7 with no fault, status answers", not e["error"], e)
            for g, state, *_ in e["loads"]:
                s.rule("S8, G13 an ended generation is not revived", g not in ended or state in ("retired", "failed"), g, state, e["t"], ended.get(g), s.during(e["t"], e["t"], 10))
                if state in ("retired", "failed"): ended.setdefault(g, e["t"])
        for e in s.of["memory"]: s.rule("B9, F17 a node's memory stays under 1 GB", max(e["mb"].values(), default=0) < 1024, e)
        for e in s.of["died"]: s.rule("B4 no node exits by itself", False, e, s.during(e["t"], e["t"], 15))
        s.rule("B4 no traceback, and every node stops when told", not (bad := s.of["traceback"] + s.of["would_not_stop"]), bad)
        s.rule("the harness ran to its end", s.of["done"] and not s.of["harness_error"], s.of["harness_error"])

    def usage(s):
        final = {c["args"][2]: c["result"] for c in s.ran("usage") if c.get("final") and not c.get("period")}
        if "requests" not in final.get("request", {}): return s.rule("U6 a final report", False, final.get("request"))
        before = next(c["result"] for c in s.cmds if c.get("before_accepting")); gaps = before["gap_details"]; s.gaps = len(gaps)
        if not any(f[2] in LOSSES and f[3][0] in "hg" for f in s.faults): s.rule("U2, U8 with no node's disk lost, the report is complete", before["complete"], before["gaps"])
        s.rule("U8 after --accept, reports are complete", final["request"]["complete"] and len(final["request"]["accepted_gaps"]) >= bool(gaps), final["request"]["gaps"])
        lines, sent, zero, every = {}, defaultdict(list), s.setup["unix"], final["request"]["requests"]
        for l in every: s.rule("U11 one line for a request", (bare(l["id"]), l["generation"]) not in lines, l); lines[bare(l["id"]), l["generation"]] = l
        for r in s.rs:
            if r["ids"]: sent[bare(r["ids"][0]), r["gens"][0]].append(r)
        unseen = Counter((r["tenant"], prompt(r)) for r in s.rs if not r["ids"] and r["end"] in ("left", "broken") or r["gw"] == "any" and not r["key"])
        unseen += Counter(("z", prompt({"q": b["qs"][int(l["custom_id"])]})) for b in s.of["batch"] for l in b["out"] if l.get("error"))
        tries, s.lines = Counter((r["tenant"], json.dumps(r["q"])) for r in s.rs), dict(lines)
        for k, rs in sent.items():
            def touches(g): return g["since"] - 5 < zero + max(r["ended"] for r in rs) and zero + rs[0]["sent"] < (g["until"] or 1e12) + 5
            whole = not any(map(touches, gaps))  # Outside the gaps, nothing may be missing.
            l, r, ok = lines.pop(k, None), rs[0], [r for r in rs if r["end"] == "ok"]; about = lambda: [s.about(r)() for r in rs[:4]]
            got, once, count = max(map(tokens, rs)), tries[r["tenant"], json.dumps(r["q"])] == 1 and len(r["tries"]) == 1 and r["gw"] != "any", len(r["texts"])
            if whole and got: s.rule("U2 delivered tokens are in a complete report", l and l["completion_tokens"] >= got and l["prompt_tokens"] == prompt(r) and l["tenant"] == r["tenant"], l, about)
            if not l or k[1] not in s.seeds: continue
            made = sum(len(x[2]) for x in reference(s.seeds[k[1]], r["q"]))
            s.rule("B7 no row or token is counted twice", l["rows"] <= prompt(r) + made - count * bool(made) and l["completion_tokens"] <= made and l["prompt_tokens"] <= prompt(r), l, about)
            if ok and not whole and len({g["cause"] for g in gaps if touches(g)}) == 1 and any(g["cause"].startswith("host") and touches(g) for g in gaps):
                s.rule("U9 other hosts make up for one host's lost log", l["rows"] == l["prompt_tokens"] - l["cached_tokens"] + l["completion_tokens"] - (count if made else len(r["q"]["prompts"])) and l["completion_tokens"] == made, l, about)
            if ok and whole:
                s.rule("U4 an answered request is `completed`", l["result"] == "completed", l, about)
                s.rule("U1 rows = prompt - cached + completion - choices" , l["rows"] == l["prompt_tokens"] - l["cached_tokens"] + l["completion_tokens"] - (count if made else len(r["q"]["prompts"])), l, about)
                s.rule("U4 an answer states its bill's cached count or none", all(x["usage"][1] in (None, l["cached_tokens"]) for x in ok), l, about)
                s.rule("U4 the bill has the answer's id", all(x["ids"][0] == l["id"] for x in ok), l, about)
                if once and count == 1 and not s.during(r["sent"], r["ended"], 30) and not s.changes(r["sent"], r["ended"]) and not is_flex(r) and "cache_rows" not in s.args["limits"]:
                    s.rule("U1 one undisturbed attempt repeats no row", not l["repeated_rows"], l, about)
            elif whole and len(rs) == 1 and r["end"] == "error" and got and not r["q"]["stop"] and not unseen[r["tenant"], prompt(r)] and all(a["end"] != "broken" for a in r["tries"]) and r["gw"] != "any":
                s.rule("U3 a failed stream is billed what it got", (l["completion_tokens"], l["result"]) == (got, "failed") if len(r["tries"]) == 1 else got <= l["completion_tokens"] <= got + 12 * count, l, about)
            elif whole and all(x["end"] == "left" and x["q"]["stream"] for x in rs) and not any(f[3][0] == "g" for f in s.during(r["sent"], rs[-1]["ended"], 10)) and not unseen[r["tenant"], prompt(r)]:
                s.rule("A19, U3 a client that left is billed about what it got", l["completion_tokens"] <= got + 12 * count and l["result"] in ("cancelled", "completed"), l, about)
        for l in lines.values():
            s.rule("U3 no tokens for what no client got", not (l["prompt_tokens"] or l["completion_tokens"]) or unseen[l["tenant"], l["prompt_tokens"]], l, lambda: [s.about(r)() for r in s.rs if (r["tenant"], prompt(r)) == (l["tenant"], l["prompt_tokens"]) and not r["ids"]][:3])
        def total(ls, col, *by):
            sums = Counter()
            for l in ls: sums[tuple(l[k] for k in by)] += l[col]
            return +sums
        for col in "rows", "repeated_rows", "prompt_tokens", "cached_tokens", "completion_tokens":
            s.rule("U11 totals are the sums of their requests", (a := total(every, col, "tenant", "generation")) == (b := total(final["tenant,model,generation"]["lines"], col, "tenant", "generation")), col, a - b, b - a)
        for l in final["tenant,model,generation"]["lines"]: s.rule("G17 each model has its own bill", l["model"] == s.model.get(l["generation"], l["model"]), l)
        tiers = {(bare(r["ids"][0]), r["gens"][0]): "flex" if is_flex(r) else "default" for r in s.rs if r["ids"]}; guess = {(r["tenant"], prompt(r)): "flex" if is_flex(r) else "default" for r in s.rs if not r["ids"] and r["end"] in ("left", "broken") or r["gw"] == "any"}
        mine = [{**l, "tier": tiers.get((bare(l["id"]), l["generation"])) or guess.get((l["tenant"], l["prompt_tokens"]), "flex")} for l in every]
        s.rule("K1, U11 tokens are billed in their tier", (a := total(mine, "completion_tokens", "tenant", "tier")) == (b := total(final["tenant,tier,model"]["lines"], "completion_tokens", "tenant", "tier")), a - b, b - a)
        def by_layer(ls):
            rows = Counter()
            for l in ls:
                a, b = map(int, l["layers"].split("-"))
                for k in range(a, b + 1): rows[k] += l["rows"]
            return [rows[k] for k in range(24)]
        v = by_layer(final["tenant,generation,stage"]["lines"]); least = sum(l["rows"] for l in every if l["result"] == "completed")
        s.rule("B7 each stage's rows", v == sorted(v, reverse=True) and (gaps or v[-1] >= least) and v[0] == sum(l["rows"] for l in every), v, least)
        for c in s.ran("usage"):
            if c.get("one") and not gaps and (l := s.lines.get((bare(c["one"]), int(re.search(r"\d+", c["one"])[0])))):
                s.rule("U1 a replayed request has the same rows at every stage", set(by_layer(c["result"]["stages"])) == {l["rows"]}, l, c["result"]["stages"])

    def periods(s):
        for c in s.ran("usage"):
            if c.get("period") and "requests" in c["result"]: c["result"]["lines"] = c["result"]["requests"]
        said, reports = {}, [c for c in s.ran("usage") if c.get("period") and "lines" in c["result"]]
        for c in reports:
            j, k = c["result"], tuple(c["args"])
            s.rule("U6 a report is complete or names its gaps", j["complete"] != bool(j["gaps"]), c["args"])
            if j["complete"]:
                if k in said:
                    old = said[k]["result"]["lines"]
                    s.rule("U7 a complete period never changes", j["lines"] == old, k[-5:], said[k]["t"], c["t"], [l for l in old if l not in j["lines"]][:2], [l for l in j["lines"] if l not in old][:2], [f[:4] for f in s.faults if f[2] in LOSSES])
                    s.rule("U7 a complete period's other fields never change", all(j[x] == said[k]["result"][x] for x in ("since", "until", "accepted_gaps")), k[-5:], said[k]["t"], c["t"], j["accepted_gaps"], said[k]["result"]["accepted_gaps"])
                said[k] = c
            elif k in said: s.rule("U7 a complete period stays complete", False, k[-5:], said[k]["t"], c["t"], j["gaps"], s.during(c["began"], c["t"], 10))
        for by, cols in ("tenant,generation,stage", ["rows", "repeated_rows"]), ("tenant,tier,model", ["prompt_tokens", "cached_tokens", "completion_tokens", "completed", "cancelled", "failed"]), ("request", ["rows", "repeated_rows", "prompt_tokens", "cached_tokens", "completion_tokens"]):
            last, total = [c for c in s.ran("usage") if c.get("final") and c["args"][2] == by], Counter()
            if len(last) > 1 and all(c["result"].get("complete") for c in last):
                for c in last:
                    for l in c["result"].get("lines") or c["result"].get("requests", []):
                        for col in cols: total[col, bare(l.get("id", "")), *(l.get(k) for k in ("tenant", "generation", "ring", "index", "host", "tier", "model"))] += l[col] * (1 if c.get("period") else -1)
                s.rule("U7 periods add up to the total", not any(total.values()), [x for x in total.items() if x[1]][:4])

    def others(s):
        for b in s.of["batch"]:
            s.rule("K4, K5 a batch that is continued gives each line one output", b["runs"][-1]["rc"] == 0 and sorted(int(l["custom_id"]) for l in b["out"]) == list(range(len(b["qs"]))), b["runs"][-1], len(b["out"]))
            for l in b["out"]:
                s.rule("K4 a sound line has an error only if its generation has retired", not l.get("error") or l["error"]["code"] == "generation_retired", l)
            s.batch = dict(Counter((l.get("error") or {}).get("code") for l in b["out"]))
        rings, spans = sum(map(len, s.setup["models"].values())), defaultdict(list)
        for r in s.rs:  # Only plain streams show when an answer ran. Replays may pass the limit, so faults are left out.
            most = 6 if r["tenant"] == "c" else {1: 4, 2: 8}.get(int(r["tenant"][1:]) % 5) if r["tenant"][0] == "t" else None
            if most and not s.args.get("rekey") and r["q"]["stream"] and r["end"] == "ok" and len(r["tries"]) == 1 and r["gw"] != "any" and r["gap"] < 1 and r["last"] > r["first"] + .6 and not s.during(r["sent"], r["ended"], 40):
                spans[r["tenant"], most].append((r["first"] + .3, r["last"] - .3))
        for (tenant, most), own in spans.items():
            for a, _ in own: s.rule("F19 a tenant has at most `sessions` answers a ring", sum(x <= a < y for x, y in own) <= most * rings, tenant, a)
        for h in s.of["health"]:
            if not s.during(h["began"], h["t"], 20):
                s.rule("A6 /live gives 200", h["live"] == 200, h)
                if not any(c["args"][0] == "unload" or "swap" in c.get("reload", "") for c in s.changes(h["began"], h["t"], 40)) and s.args["strategy"] != "swap": s.rule("A6 /health gives 200 while a ring can answer", h["status"] == 200, h, [s.name(c) for c in s.changes(h["began"], h["t"])])
        for e in s.of["log"]: s.rule("X9 logs hold no answer or key", not (e["has_key"] or e["has_answer"]), e["node"])
        for e in s.of["access"]:
            logged = defaultdict(list)
            for l in e["lines"]: logged[l["id"]].append(l)
            for r in s.rs:
                if r["gw"] == e["node"] and r["end"] == "ok" and len(r["tries"]) == 1 and not any(f[3] == e["node"] and f[2] not in ("pause", "cut", "reset") and f[1] > r["sent"] for f in s.faults):
                    s.rule("O14 the access log has each answer", any((l["tenant"], l["generation"], l["completion_tokens"], l["status"]) == (r["tenant"], r["gens"][0], tokens(r), 200) for l in logged[r["ids"][0]]), s.about(r), logged[r["ids"][0]])


def plants():
    """(the rule that must fire, a change to a copy of the record)."""
    def req(E, test): return next(e for e in E if e["type"] == "request" and e["end"] == "ok" and test(e))
    def report(E, by): return next(e["result"] for e in E if e.get("final") and not e.get("period") and e["args"][2] == by)
    def line(E): r = long(E); return next(l for l in report(E, "request")["requests"] if l["id"] == r["ids"][0])
    def long(E): return req(E, lambda r: tokens(r) > 9 and len(r["texts"]) == 1 and not r["key"] and not r["asked"] and r["tenant"] == "a")
    def resend(E): return req(E, lambda r: r["kind"] == "resend" and not by_id(r) and sum(x.get("key") == r["key"] and bool(x["ids"]) and x["tenant"] == r["tenant"] for x in E) > 1)
    def stages(E): return [e for e in E if e["type"] == "processes" and e["stages"]]
    def period(E): return [e for e in E if e.get("period") and e.get("final") and e["result"].get("lines")][0]["result"]["lines"][0]
    def other_weights(E): r = long(E); r["texts"][0] = r["texts"][0][:21] + next(reference(99, r["q"]))[0][21:]
    def status(E): return [e for e in E if e["type"] == "status" and e["loads"]][-1]
    def resumed(E, copy): r = req(E, lambda r: len(r["tries"]) > 1 and r["copy"] == copy and len(r["texts"][0]) > 50); r["texts"][0] = r["texts"][0][:21] + r["texts"][0][14:]
    def bump(l, col, by=1): l[col] += by
    return [
        ("B1 an answer equals", other_weights), ("B1 an answer equals", lambda E: (r := long(E)).update(texts=[r["texts"][0][:-7]])),
        ("B1 one generation", lambda E: long(E)["gens"].append(77)), ("A4 a cut", lambda E: (r := long(E)).update(end="left", texts=[r["texts"][0][7:]])),
        ("A1 headers", lambda E: long(E)["tries"][0]["headers"].update({"Ringserve-Generation": "77"})), ("A1 only", lambda E: long(E).update(asked=77)),
        ("G23", lambda E: long(E)["tries"][0]["headers"].update({"Ringserve-Label": "w77"})), ("K1 flex work repeats", lambda E: req(E, lambda r: r["q"]["api"] == "chat" and is_flex(r)).update(tiers=[])),
        ("A7", lambda E: req(E, lambda r: r["q"]["n"] == 4 and tokens(r) > 20)["texts"].reverse()), ("A22", lambda E: req(E, lambda r: r["token_ids"][0])["token_ids"][0].pop()),
        ("F14 a resumed", lambda E: resumed(E, False)), ("F14, F24", lambda E: resumed(E, True)),
        ("F14", lambda E: req(E, lambda r: len(r["tries"]) > 1 and r["q"]["api"] == "responses" and not r.get("errors_numbered"))["events"].pop(2)),
        ("G1 ", lambda E: long(E).update(sent=1e4, ended=1e4 + 1)), ("G17", lambda E: long(E).update(models=["other"])),
        ("B6 no request hangs", lambda E: long(E).update(end="hang")), ("A4, B6 a stream", lambda E: long(E)["tries"][0].update(end="cut")),
        ("A5", lambda E: long(E)["tries"][0].update(status=429, code="overloaded")), ("K1 flex work is not", lambda E: req(E, lambda r: is_flex(r) and r["kind"] == "new").update(code="overloaded")),
        ("F12 a key has", lambda E: resend(E).update(ids=["chatcmpl-9-0"])), ("F12, X10", lambda E: resend(E).update(kind="other body")), ("X10 tenants", lambda E: resend(E).update(tenant="z")),
        ("B10 one process", lambda E: (p := stages(E)[3])["stages"].append(p["stages"][0])), ("B2", lambda E: E.append({**stages(E)[0], "t": 1e4})),
        ("B4 the process list", lambda E: next(e for e in E if e["type"] == "settled")["stages"].pop()), ("B3", lambda E: next(e for e in E if e.get("args") == ["history"]).update(result={"rc": 0})),
        ("S8 a number", lambda E: E.append({**next(e for e in E if e.get("seed")), "seed": 99})), ("S8, G13", lambda E: status(E)["loads"].extend([[1, "retired", "m"], [1, "serving", "m"]])),
        ("U1 rows", lambda E: bump(line(E), "rows")), ("U1 rows", lambda E: bump(line(E), "rows", -1)), ("U4 an answered", lambda E: line(E).update(result="failed")),
        ("U4 an answer states", lambda E: bump(line(E), "cached_tokens")), ("B7 no row", lambda E: bump(line(E), "completion_tokens")),
        ("U2 delivered", lambda E: report(E, "request")["requests"].remove(line(E))), ("U3 no tokens", lambda E: report(E, "request")["requests"].append({**line(E), "id": "x", "prompt_tokens": 99999})),
        ("U11 totals", lambda E: bump(report(E, "tenant,model,generation")["lines"][0], "prompt_tokens")), ("K1, U11", lambda E: report(E, "tenant,tier,model")["lines"][0].update(tier="flex")),
        ("B7 each", lambda E: bump(report(E, "tenant,generation,stage")["lines"][-1], "rows", 10**9)), ("U7 a complete period never", lambda E: bump(period(E), "rows")), ("U7 periods", lambda E: bump(period(E), "rows")),
    ]


def main():
    read = lambda: [json.loads(line) for line in open(sys.argv[1]) if line.endswith("\n")]
    j = Judge(read())
    if "--plant" in sys.argv:
        count, caught = lambda j, rule: sum(len(v) for k, v in j.found.items() if k.startswith(rule)), []
        for rule, change in plants():
            change(changed := read()); caught.append(count(Judge(changed), rule) > count(j, rule))
            if not caught[-1]: print("MISSED", rule)
        print(f"caught {sum(caught)} of {len(caught)} planted lies"); return not all(caught)
    for name in sorted(j.judged):
        if j.found[name] or "-v" in sys.argv: print(f"{'BROKEN' if j.found[name] else 'held':6} {len(j.found[name]):4}/{j.judged[name]:<6} {name}")
        for about in j.found[name][:0 if "known" in name else 40 if "-a" in sys.argv else 3]: print("         ", str(about)[:1800])
    print("requests", len(j.rs), dict(Counter(r["end"] + ":" * bool(r["code"]) + r["code"] for r in j.rs)))
    print("faults", dict(Counter(f[2] for f in j.faults)), "commands", dict(Counter(f"{c['args'][0]}:{c['result']['rc']}" for c in j.cmds)), "gaps", getattr(j, "gaps", None), "batch", getattr(j, "batch", None))
    if loud := Counter(re.sub(r"\d+", "N", l)[:260] for e in j.of["log"] for l in e["loud"] if "etcd" not in e["node"]): print("errors in logs", loud.most_common(5))
    return any(j.found.values())


if __name__ == "__main__":
    sys.exit(int(main()))
