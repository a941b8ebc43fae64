"""Judges a record of load.py against ringserve's promises. Imports nothing from ringserve.

    check.py RECORD.jsonl            prints what each rule judged and found; exits 1 if a rule is
    broken
    check.py RECORD.jsonl --plant    plants one fault at a time in a copy of the record; exits 1 if
    one is missed

Rules are named by the ids of the promise list. No known limit is excused: a finding says what was
going on.
"""

import functools
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

import oracle

CODES = {
    400: (
        "malformed_request invalid_json invalid_value unsupported_parameter context_length_exceeded"
    ),
    404: "not_found model_not_found generation_not_found",
    409: "stream_resumed",
    410: "generation_retired resend_expired",
    422: "idempotency_key_reused",
    429: "overloaded",
    503: "gateway_full no_ring stalled store_unavailable gateway_stopping too_many_connections",
}
ENDS = {
    "start": ("kill", "SIGKILL", "SIGTERM", "SIGUSR1", "failed disk"),
    "wake": ("pause",),
    "heal": ("cut",),
    "slow ends": ("slow",),
    "disk thawed": ("stalled disk",),
    "disk freed": ("full disk",),
    "link mended": ("bad link",),
}
LOSSES = ("empty disk", "old disk", "reboot", "full disk", "failed disk")


@functools.cache
def _reference(seed, messages, n, sampling_seed, ignore_eos):
    return oracle.answer(
        seed, 24, oracle.chat_ids(json.loads(messages)), n, sampling_seed, ignore_eos
    )


def reference(seed, b):
    """The text, the finish reason, and the number of tokens, each of which has 7 characters."""
    text, finish = _reference(
        seed, json.dumps(b["messages"]), b["max_tokens"], b.get("seed", 0), b["ignore_eos"]
    )
    if hits := [(at + len(stop), at) for stop in b.get("stop", ()) if (at := text.find(stop)) >= 0]:
        end, at = min(hits)
        return text[:at], "stop", -(-end // 7)
    return text, finish, len(text) // 7


def same_input(b):
    return json.dumps(
        [
            b["messages"],
            b["max_tokens"],
            b.get("seed", 0),
            b["ignore_eos"],
            b.get("stop"),
            b["model"],
        ]
    )


def tokens(r):
    return r.get("made") or sum(len(t) // 7 for t in r["texts"])


def cached(r):
    return r["usage"]["prompt_tokens_details"]["cached_tokens"]


def by_id(r):
    return (r["key"] or "").startswith(("chatcmpl-", "cmpl-", "resp_", "msg_"))


@functools.cache
def _length(messages):
    return len(oracle.chat_ids(json.loads(messages)))


def prompt(r):
    return _length(json.dumps(r["body"]["messages"]))


def show(r):
    return (
        f"<{r['body']['model']} {r['ids'][:1]} {r['api']} x{r['choices']} "
        f"resumes={r['resumes']} stop={'stop' in r['body']} {r['kind']} {r['tenant']} "
        f"{r['gw']} {r['sent']:.1f}-{r['ended']:.1f} "
        f"key={'id' if by_id(r) else bool(r['key'])} asked={r['asked']} "
        f"stream={r['body']['stream']} {r['end']} {r['status']} {r['code']} "
        f"gens={r['gens']} p={prompt(r)} n={tokens(r)}/{r['body']['max_tokens']} "
        f"{r['message'][:70]}>"
    )


class Judge:
    def __init__(s, events):
        s.of = defaultdict(list)
        for e in events:
            s.of[e["type"]].append(e)
        s.judged, s.found = Counter(), defaultdict(list)
        s.rs, s.cmds = sorted(s.of["request"], key=lambda r: r["sent"]), s.of["cmd"]
        s.load_s, s.faults, going = s.of["setup"][0]["load_s"], [], []
        for e in events:  # Each fault becomes [from, to, kind, node, other].
            kind = "start" if e["type"] == "start" else e["kind"] if e["type"] == "fault" else None
            if kind in ENDS:
                for f in [f for f in going if f[3] == e["node"] and f[2] in ENDS[kind]]:
                    f[1] = e["t"]
                    going.remove(f)
            elif kind:
                s.faults.append(f := [e["t"], e["t"], kind, e["node"], e.get("other")])
                if any(kind in v for v in ENDS.values()):
                    f[1] = 1e9
                    going.append(f)
        s.seen = {}  # When each generation first answered a request that did not name it.
        for r in s.rs:
            if r["gens"] and r["first"]:
                s.seen[r["gens"][0]] = min(s.seen.get(r["gens"][0], 1e9), r["first"])
        s.model = {r["gens"][0]: r["body"]["model"] for r in reversed(s.rs) if r["gens"]}
        s.model |= {
            c["result"]["generation"]: c["model"]
            for c in s.cmds
            if "model" in c and c["result"].get("generation")
        }
        for e in s.of["claim"]:
            s.rule(e["rule"], e["ok"], e["t"], e["about"])
        for part in s.loads, s.answers, s.endings, s.keys, s.order, s.processes, s.usage, s.periods:
            part()

    def rule(s, name, ok, *about):
        s.judged[name] += 1
        if not ok:
            s.found[name].append(about)

    def older(s, g, n):
        return g < n and s.model.get(g, "m") == s.model.get(n, "m")

    def during(s, a, b, after=0):
        return [f for f in s.faults if f[0] <= b and f[1] + after >= a]

    def ran(s, *verbs):
        return [c for c in s.cmds if c["args"][0] in verbs]

    def near(s, r):
        return [f[2:] for f in s.during(r["sent"], r["ended"], 10)], [
            c["args"][0]
            for c in s.cmds
            if c["args"][0] != "usage" and c["began"] <= r["ended"] and c["t"] + 5 >= r["sent"]
        ]

    def loads(s):
        s.seeds, s.complete, s.unloaded, s.rollbacks, s.held = {}, [], {}, {}, set()
        for c in s.cmds:
            j, a = c["result"], c["args"]
            s.rule(
                "O2 one JSON object, and an exit status that agrees",
                (
                    "not_json" not in j
                    and j["rc"] in (0, 1, 124)
                    and (j["rc"] != 0) == ("error" in j)
                )
                or "hung" in j,
                a,
                j,
            )
            s.rule("O3 a command ends", "hung" not in j, a, c["began"])
            if a[0] == "load" and "--amend" not in a and (g := j.get("generation")):
                s.rule(
                    "S8 a number is used once", s.seeds.setdefault(g, c["seed"]) == c["seed"], a, j
                )
                if "--hold" in a:
                    s.held.add(g)
            if (
                a[0] in ("load", "rollback", "promote")
                and j["rc"] == 0
                and not {"--no-wait", "--hold", "--amend", "--share"} & set(a)
            ):
                s.complete.append((c["t"], j["generation"]))
            if a[0] in ("load", "unload"):
                s.rule(
                    "O3 load and unload wait for a loader",
                    "no loader answers" not in j.get("error", ""),
                    a,
                    j.get("error"),
                )
            if a[0] == "unload":
                s.rule("B5, G14 unload succeeds", j["rc"] == 0, a, j)
                s.unloaded.setdefault(int(a[1]), c["t"])
            if a[0] == "rollback" and j.get("generation"):
                s.rollbacks.setdefault(j["generation"], c)
        s.rollbacks = {
            g: c for g, c in s.rollbacks.items() if g not in s.seeds
        }  # One that names what serves changes nothing.
        for g in sorted(
            set(s.seen) - set(s.seeds)
        ):  # A rollback's weights are those that its first answer matches.
            r = max(
                (r for r in s.rs if r["gens"] == [g]),
                key=lambda r: (len(r["text"]) > 6, -prompt(r)),
            )
            match = [
                seed
                for seed in range(1, max(s.seeds.values()) + 2)
                if reference(seed, r["body"])[0].startswith(r["text"])
            ]
            s.rule("B1 an answer equals the reference", match, show(r))
            if match:
                s.seeds[g] = match[0]
            if c := s.rollbacks.get(g):
                done = sorted({n for t, n in s.complete if t < c["began"] and s.older(n, g)})
                changes = [
                    x
                    for x in s.ran("load", "rollback", "unload")
                    if x["began"] < c["began"]
                    and "--amend" not in x["args"]
                    and x.get("model", "m") == s.model[g]
                ][-2:]
                plain = (
                    len(done) > 1
                    and [x["result"].get("generation") for x in changes] == done[-2:]
                    and all(x["args"][0] == "load" for x in changes)
                )
                target = (
                    int(c["args"][1])
                    if c["args"][1:] and c["args"][1].isdigit()
                    else done[-2]
                    if plain
                    else None
                )
                if target in s.seeds and match:
                    s.rule(
                        "G11 a rollback loads its target",
                        s.seeds[target] == match[0],
                        c["args"],
                        g,
                        target,
                        match,
                    )

    def answers(s):
        for r in s.rs:
            if not r["gens"]:
                continue
            g, h = r["gens"][0], r["headers"]
            s.rule(
                "B1 one generation and id in an answer",
                len(r["gens"]) == len(r["ids"]) == 1 and not r["after_finish"],
                show(r),
            )
            early = (
                r["head_at"] - r["sent"] > 39
                and r["body"]["stream"]
                and not h["Ringserve-Generation"]
            )
            s.rule(
                "A1 headers name the generation and id",
                early or (h["Ringserve-Generation"], h["X-Request-Id"]) == (str(g), r["ids"][0]),
                show(r),
                h,
            )
            s.rule("G17 only the named model answers", s.model[g] == r["body"]["model"], show(r))
            if r["asked"]:
                s.rule("A1 only the named generation answers", g == r["asked"], show(r))
            if g not in s.seeds:
                continue
            text, finish, made = reference(s.seeds[g], r["body"])
            for i in range(1, r["choices"]):
                t, f, m = reference(s.seeds[g], {**r["body"], "seed": r["body"].get("seed", 0) + i})
                made += m
                s.rule(
                    "A7 choice i has the seed plus i",
                    (t, f) == (r["texts"][i], r["finishes"][i])
                    if r["end"] == "ok"
                    else t.startswith(r["texts"][i]),
                    show(r),
                )
            if r["resumes"]:
                e = r["events"]
                s.rule(
                    "F14 a resumed stream repeats and skips no event",
                    text.startswith(r["text"])
                    and (
                        e == list(range(len(e)))
                        if r["api"] == "responses"
                        else len(e) == len(set(e))
                    ),
                    show(r),
                )
            if r["end"] == "ok":
                r["made"] = made
                s.rule(
                    "B1 an answer equals the reference",
                    (text, finish) == (r["text"], r["finish"]),
                    show(r),
                )
                s.rule(
                    "U3 an answer's own usage",
                    (r["usage"]["prompt_tokens"], r["usage"]["completion_tokens"])
                    == (prompt(r), tokens(r))
                    and cached(r) < prompt(r),
                    show(r),
                )
            else:
                s.rule("A4 a cut stream is a prefix", text.startswith(r["text"]), show(r))
        warm = []  # A cache hit needs an earlier prompt of the same tenant that begins alike.
        for r in sorted(s.rs, key=lambda r: r["sent"]):
            warm.append((r["tenant"], r["body"]["messages"][0]["content"], r["sent"]))
        earliest = defaultdict(list)
        for t, text, at in warm:
            earliest[t, text].append(at)
        for r in s.rs:
            if r["end"] == "ok" and cached(r) > 2 and not s.during(r["sent"], r["ended"], 15):
                s.rule(
                    "X10 no cache hit from another tenant",
                    sum(
                        at < r["ended"]
                        for at in earliest[r["tenant"], r["body"]["messages"][0]["content"]]
                    )
                    > 1,
                    show(r),
                    cached(r),
                )

    def has_twin(s, r):
        same = (x for x in s.rs if x is not r and x["key"] in (r["key"], *r["ids"]) and x["key"])
        return any(x["sent"] <= r["ended"] and r["sent"] <= x["ended"] for x in same)

    def endings(s):
        for r in s.rs:
            own = [
                f
                for f in s.during(r["sent"], r["ended"], 8)
                if f[3] in (r["gw"], *(x[1] for x in r["resumes"]))
            ]
            s.rule("B6 no request hangs", r["end"] != "hang", show(r), s.near(r))
            s.rule(
                "A4, B6 a stream ends whole or in an error",
                r["end"] != "cut"
                and not (r["end"] == "error" and all(r["finishes"]))
                and not (r["end"] in ("broken", "noconn") and not own),
                show(r),
                s.near(r),
            )
            if r["end"] == "refused":
                s.rule(
                    "A5 an error's shape, code and headers",
                    r["shape"]
                    and r["code"] in CODES.get(r["status"], "").split()
                    and r["headers"]["X-Request-Id"]
                    and (r["status"] not in (429, 503) or r["headers"]["Retry-After"]),
                    show(r),
                )
            if r["body"]["stream"] and r["status"] and not own:
                s.rule(
                    "A4 a status line by 40 s, and no silence over 20 s",
                    r["head_at"] - r["sent"] < 43 and r["silence"] < 23,
                    show(r),
                    r["head_at"],
                    r["silence"],
                    s.near(r),
                )
            if r["body"]["stream"] and not own:
                wait = max(
                    r["gap"],
                    (r["first"] or r["ended"]) - r["sent"],
                    r["ended"] - (r["last"] or r["ended"]),
                )
                s.rule(
                    "F1 no wait over stall_s + place_s + twice the load time",
                    wait < 123 + 2 * s.load_s,
                    show(r),
                    wait,
                    s.near(r),
                )
            faults = s.during(r["sent"], r["ended"], 20)
            unloads = [
                c
                for c in s.ran("unload")
                if c["began"] < r["ended"] + 1 and c["t"] > r["sent"] - 40
            ]
            swaps = [
                c
                for c in s.ran("load", "rollback", "drain")
                if (c.get("swap") or c["args"][0] != "load")
                and c["began"] < r["ended"]
                and c["t"] > r["sent"]
            ]
            if (
                r["resumes"]
                and r["status"] == 410
                and any(c["began"] < r["ended"] < c["t"] + 5 for c in s.ran("rollback"))
            ):
                pass  # The manual lets a rollback refuse a resend, and so a resumed stream.
            elif r["code"] == "stream_resumed" and s.has_twin(r):
                pass  # Another connection with the same key has taken it over.
            elif not faults and not unloads:
                if r["text"]:
                    s.rule(
                        "G20 with no fault a begun answer is finished",
                        r["end"] in ("ok", "left"),
                        show(r),
                        s.near(r),
                    )
                if (
                    r["kind"] == "new"
                    and not r["asked"]
                    and not swaps
                    and r["status"] != 429
                    and not (r["code"] == "store_unavailable" and s.ran("recover"))
                ):
                    s.rule(
                        "G6 with no fault a reload fails no request",
                        r["end"] in ("ok", "left"),
                        show(r),
                        s.near(r),
                    )
            elif (
                r["text"]
                and not unloads
                and len({f[3] for f in s.during(r["sent"], r["ended"], 30)}) == 1
                and faults[0][3][0] in "hld"
            ):
                s.rule(
                    "F7, S1 one host's or the loader's fault cuts no stream",
                    r["end"] in ("ok", "left"),
                    show(r),
                    s.near(r),
                )
            if r["kind"] == "last":
                s.rule("B4 the cluster answers in the end", r["end"] == "ok", show(r))

    def keys(s):
        by_key, texts, owners = defaultdict(list), defaultdict(set), defaultdict(set)
        for r in s.rs:
            if r["key"]:
                by_key[r["tenant"], r["key"]].append(r)
            for i in r["ids"]:
                owners[i].add(r["tenant"])
                if r["end"] == "ok":
                    texts[i].add(r["text"])
        for i in owners:
            s.rule("F13 one id has one answer", len(texts[i]) <= 1, i)
            s.rule("X10 tenants share no key", len(owners[i]) == 1, i)
        for (_, key), rs in by_key.items():
            got = [r for r in rs if r["ids"]]
            if len(rs) > 1 or by_id(rs[0]):
                s.rule(
                    "F12 a key has one answer",
                    len({r["ids"][0] for r in got} | ({key} if by_id(rs[0]) else set())) <= 1,
                    [show(r) for r in got[:4]],
                    s.lost(got),
                )
            for r in rs:
                before = [x for x in got if x["first"] and x["first"] < r["sent"]]
                if r["kind"] == "other body" and r["end"] in ("ok", "refused", "error"):
                    s.rule(
                        "F12 another body gets 422 or a refusal",
                        not r["ids"],
                        show(r),
                        s.lost([*before, r]),
                    )
                if r["status"] == 422:
                    s.rule(
                        "F12 422 only for another body",
                        r["kind"] == "other body"
                        or len({(same_input(x["body"]), x["asked"]) for x in rs}) > 1,
                        show(r),
                    )
                if r["status"] == 410 and not r["asked"] and r["kind"] != "other body":
                    s.rule(
                        "F12 410 only for a key that was answered",
                        by_id(r) or got or any(x["end"] in ("left", "broken") for x in rs),
                        [show(x) for x in rs],
                    )
                    g = (
                        int(re.search(r"\d+", key)[0])
                        if by_id(r)
                        else got[0]["gens"][0]
                        if got
                        else None
                    )
                    later = [
                        x
                        for x in s.rs
                        if x["gens"] == [g]
                        and not x["key"]
                        and not x["asked"]
                        and x["sent"] > r["ended"] + 2
                        and len(x["body"]["messages"]) < 3
                        and x["gw"] == r["gw"]
                        and any(t < r["ended"] and n == g for t, n in s.complete)
                        and not any(
                            c["began"] < r["ended"] and c["result"].get("generation", 0) > g
                            for c in s.ran("load", "rollback")
                        )
                    ]
                    s.rule("F12 no 410 while the load serves", not later, show(r), s.near(r))

    def lost(s, rs):
        return [
            f[2:4]
            for f in s.faults
            if "disk" in f[2] and f[3][0] in "lg" and rs and rs[0]["sent"] < f[0] < rs[-1]["ended"]
        ]

    def order(s):
        first_sent = {}
        for r in s.rs:
            resend = by_id(r) or (
                r["key"]
                and first_sent.setdefault((r["tenant"], r["key"]), r["sent"]) < r["sent"] - 0.5
            )
            for back, _c in s.rollbacks.items():
                if (
                    s.seen.get(back, 1e9) + 1 < r["sent"] < s.seen.get(back, 0) + 200
                    and resend
                    and r["kind"] == "resend"
                    and r["end"] in ("ok", "refused")
                ):
                    earlier = [
                        x
                        for x in s.rs
                        if x["ids"]
                        and (
                            x["ids"][0] == r["key"]
                            or (x["key"], x["tenant"]) == (r["key"], r["tenant"])
                        )
                        and x["sent"] < r["sent"]
                    ]
                    if earlier and s.older(earlier[0]["gens"][0], back) and r["status"] != 503:
                        s.rule(
                            "F12 a resend to a rolled-back load gets 410",
                            r["status"] == 410,
                            show(r),
                            f"rollback {back} served at {s.seen[back]}",
                            s.near(r),
                        )
            if not r["gens"]:
                continue
            g = r["gens"][0]
            if not resend:
                s.rule(
                    "G1 nothing older after a complete load",
                    not any(t < r["sent"] and s.older(g, n) for t, n in s.complete),
                    show(r),
                    s.near(r),
                )
                if s.rollbacks:
                    s.rule(
                        "G12 nothing rejected after a rollback serves",
                        not any(
                            s.seen.get(n, 1e9) + 0.3 < r["sent"] and s.older(g, n)
                            for n in s.rollbacks
                        ),
                        show(r),
                        s.near(r),
                    )
            if g in s.unloaded:
                s.rule(
                    "G14 nothing from an unloaded generation",
                    r["sent"] < s.unloaded[g] and r["last"] < s.unloaded[g] + 5,
                    show(r),
                    s.near(r),
                )

    def processes(s):
        gone = [(t, [g for g in s.model if s.older(g, n)]) for t, n in s.complete] + [
            (t, [g]) for g, t in s.unloaded.items()
        ]
        rings, _hosts = s.of["setup"][0]["rings"], {}
        for p in s.of["processes"]:
            s.rule(
                "B10 one process for a stage on a host",
                max(Counter(tuple(x[:4]) for x in p["stages"]).values(), default=1) == 1,
                p,
            )
            if not s.during(p["t"], p["t"], 60) and not any(
                c["began"] < p["t"] < c["t"] + (60 if c["result"]["rc"] else 5)
                for c in s.ran("replace")
            ):
                s.rule(
                    "B10 one host for a stage, outside moves",
                    max(Counter(tuple(x[:3]) for x in p["stages"]).values(), default=1) == 1,
                    p["t"],
                )
            if not any(f[0] < p["t"] and f[3][0] not in "ld" for f in s.faults) and not s.ran(
                "replace"
            ):
                s.rule(
                    "B11, F8 a stage runs where the plan says",
                    all(
                        x[3] in (rings[x[1]][0][x[2]], *rings[x[1]][1])
                        for x in p["stages"]
                        if x[1] in rings
                    ),
                    p["t"],
                )
            slots = Counter((x[3], x[1], x[2]) for x in p["stages"] if x[5] == "stage")
            most = (
                1
                if s.of["setup"][0]["args"].get("strategy") == "swap"
                else 3
                if s.ran("rollback")
                else 2
            )
            s.rule(
                "G8, W10 generations on a device: two, three in a rollback, one by swap",
                max(slots.values(), default=0) <= most,
                p["t"],
                [x for x in p["stages"] if slots[x[3], x[1], x[2]] > most][:4],
            )
            away = {n for f in s.during(p["t"] - 15, p["t"], 8) for n in f[3:]}
            stale = [
                x
                for x in p["stages"]
                if x[3] not in away
                and not any(n and n[0] in "ld" for n in away)
                and any(t + 15 < p["t"] and x[0] in gs for t, gs in gone)
            ]
            s.rule("B2, G3 no retired stage is alive 15 s on", not stale, p["t"], stale[:3])
        for e in s.of["settled"]:
            want = sorted(
                [x["generation"], x["ring"], x["index"], x["host"]]
                for x in e["status"].get("stages", [])
            )
            s.rule(
                "B4 the process list converges to the placement",
                want == [x[:4] for x in e["stages"]]
                and len(want) in (0, sum(len(r[0]) for r in rings.values())),
                e["t"],
                len(want),
                len(e["stages"]),
                e["status"].get("problems"),
            )
        for e in s.of["saved load"]:
            s.rule("B3, G5 a saved load outlives its loader", e["load"]["state"] == "serving", e)
        if s.of["setup"][0]["args"].get("replicated"):
            for e in s.of["status"]:
                s.rule(
                    "S3 the replicated store loses nothing, so the loader never halts",
                    not any(p["kind"] == "halted" for p in e["problems"] or []),
                    e,
                )
        ended = {}
        for e in s.of["status"]:
            for g, state, *_ in e["loads"]:
                halted = any(p["kind"] in ("halted", "awaiting_marks") for p in e["problems"])
                if not halted:
                    s.rule(
                        "S8, G13 an ended generation is not revived",
                        g not in ended or state in ("retired", "failed"),
                        g,
                        state,
                        e["t"],
                        ended.get(g),
                    )
                if state in ("retired", "failed"):
                    ended.setdefault(g, e["t"])
        for e in s.of["memory"]:
            s.rule(
                "B9 a node's memory stays under 1 GB", max(e["mb"].values(), default=0) < 1024, e
            )
        s.rule(
            "B4 no node crashes by itself",
            not (bad := s.of["died"] + s.of["traceback"] + s.of["would_not_stop"]),
            bad,
        )
        s.rule(
            "the harness ran to its end",
            s.of["done"] and not s.of["harness_error"],
            s.of["harness_error"],
        )

    def usage(s):
        final = {
            c["args"][2] if c["args"][2:] else "stage": c["result"]
            for c in s.ran("usage")
            if c.get("final") and not c.get("period")
        }
        if "requests" not in final.get("request", {}):
            return s.rule("U6 a final report", False, final.get("request"))
        whole, lines, sent = final["request"]["complete"], {}, defaultdict(list)
        s.complete_usage = whole
        if not any(
            f[2] in LOSSES
            and f[3][0] in ("hg" if s.of["setup"][0]["args"].get("replicated") else "hgl")
            for f in s.faults
        ):
            s.rule("U8 with no disk lost, the report is complete", whole, final["request"]["gaps"])
        for item in final["request"]["requests"]:
            s.rule(
                "U11 one line for a request", (item["id"], item["generation"]) not in lines, item
            )
            lines[item["id"], item["generation"]] = item
        for r in s.rs:
            if r["ids"]:
                sent[r["ids"][0], r["gens"][0]].append(r)
        unseen = Counter(
            (r["tenant"], prompt(r))
            for r in s.rs
            if not r["ids"] and r["end"] in ("left", "broken")
        )
        tries = Counter((r["tenant"], same_input(r["body"])) for r in s.rs)
        zero, all_whole = s.of["setup"][0].get("unix"), whole
        for k, rs in sent.items():
            # A report with gaps must still hold every request that lies outside them.
            whole = all_whole or (
                bool(zero)
                and not any(
                    g["since"] - 5 < zero + rs[-1]["ended"]
                    and zero + rs[0]["sent"] < g["until"] + 5
                    for g in final["request"]["gap_details"]
                )
            )
            item, r, ok, about = (
                lines.pop(k, None),
                rs[0],
                [r for r in rs if r["end"] == "ok"],
                [show(r) for r in rs[:3]],
            )
            got, once = max(map(tokens, rs)), tries[r["tenant"], same_input(r["body"])] == 1
            if whole and got:
                s.rule(
                    "U2 delivered tokens are in a complete report",
                    item
                    and item["completion_tokens"] >= got
                    and item["prompt_tokens"] == prompt(r)
                    and item["tenant"] == r["tenant"],
                    item,
                    about,
                )
            if not item:
                continue
            most = prompt(r) + (tokens(ok[0]) if ok else r["body"]["max_tokens"] * r["choices"]) - 1
            more = r["choices"] - 1
            once = once and not r["resumes"]
            s.rule(
                "B7 no row or token is counted twice",
                item["rows"] <= most + 32 * more
                and item["completion_tokens"] <= most - prompt(r) + 1
                and item["prompt_tokens"] <= prompt(r),
                item,
                about,
            )
            if ok and whole:
                s.rule(
                    "U4 an answered request is `completed`",
                    item["result"] == "completed",
                    item,
                    about,
                )
                s.rule(
                    "U2 no row is missing",
                    item["rows"] >= most - more - max(*map(cached, ok), item["cached_tokens"]),
                    item,
                    about,
                )
                if not more:
                    s.rule(
                        f"U1 rows = prompt - cached + completion - 1, with "
                        f"{'one attempt' if item['attempts'] == 1 else 'several attempts'}",
                        item["rows"]
                        == item["prompt_tokens"]
                        - item["cached_tokens"]
                        + item["completion_tokens"]
                        - 1,
                        item,
                        about,
                        s.near(r),
                    )
                s.rule(
                    "U4 the cached count",
                    item["cached_tokens"] == cached(ok[0])
                    if once
                    else item["cached_tokens"] <= min(map(cached, ok)),
                    item,
                    about,
                )
                if (
                    once
                    and not more
                    and not s.during(r["sent"], r["ended"], 30)
                    and not item["repeated_rows"]
                ):
                    s.rule(
                        "U2 one attempt has exactly its rows",
                        item["rows"] == most - cached(ok[0]),
                        item,
                        about,
                    )
            elif whole and once and r["end"] == "error" and "stop" not in r["body"]:
                s.rule(
                    "U3 a failed stream is billed what it got",
                    (item["completion_tokens"], item["result"]) == (got, "failed"),
                    item,
                    about,
                )
        whole = all_whole
        for item in lines.values():
            s.rule(
                "U3 no tokens for what no client got",
                not (item["prompt_tokens"] or item["completion_tokens"])
                or unseen[item["tenant"], item["prompt_tokens"]],
                item,
            )
        for item in final["tenant"].get("tenants", []) if whole else []:
            for col in "rows", "prompt_tokens", "completion_tokens":
                s.rule(
                    "U11 a tenant's total is the sum of its requests",
                    item[col]
                    == sum(
                        x[col]
                        for x in final["request"]["requests"]
                        if x["tenant"] == item["tenant"]
                    ),
                    item,
                    col,
                )
        if whole:
            layers = Counter()
            for item in final["stage"]["stages"]:
                layers[int(item["layers"].split("-")[0])] += item["rows"]
            v = [layers[k] for k in sorted(layers)]
            least = sum(
                prompt(r) + tokens(r) - r["choices"] - cached(r)
                for rs in sent.values()
                if len(rs) == 1 and (r := rs[0])["end"] == "ok"
            )
            s.rule(
                "B7 each stage's rows",
                v == sorted(v, reverse=True)
                and v[-1] >= least
                and v[0] == sum(item["rows"] for item in final["request"]["requests"]),
                v,
                least,
            )
        return None

    def periods(s):
        said, total = {}, Counter()

        def key(item):
            return (item["tenant"], item["generation"], item["ring"], item["index"], item["host"])

        reports = [c for c in s.ran("usage") if c.get("period") and "lines" in c["result"]]
        for c in reports:
            j, k = c["result"], tuple(c["args"])
            s.rule(
                "U6 a report is complete or names its gaps",
                j["complete"] != bool(j["gaps"]),
                c["args"],
            )
            if j["complete"]:
                if k in said:
                    old = said[k]["result"]["lines"]
                    s.rule(
                        "U7 a complete period never changes",
                        j["lines"] == old,
                        k[-3:],
                        said[k]["t"],
                        c["t"],
                        [item for item in old if item not in j["lines"]][:2],
                        [item for item in j["lines"] if item not in old][:2],
                        [f[:4] for f in s.faults if "disk" in f[2]],
                    )
                said[k] = c
        last = [c["result"] for c in reports if c.get("final")]
        whole = [
            c["result"]
            for c in s.ran("usage")
            if c.get("final") and not c.get("period") and "lines" in c["result"]
        ]
        if last and whole and all(j["complete"] for j in last + whole):
            for sign, j in [(1, j) for j in last] + [(-1, whole[0])]:
                for item in j["lines"]:
                    total[key(item)] += sign * item["rows"]
            s.rule(
                "U7 periods add up to the total",
                not any(total.values()),
                [x for x in total.items() if x[1]][:4],
            )


def plants(events):
    """(the rule that must fire, a change to a copy of the record)."""

    def req(E, test):
        return next(e for e in E if e["type"] == "request" and e["end"] == "ok" and test(e))

    def report(E, by):
        return next(
            e["result"] for e in E if e.get("final") and not e.get("period") and e["args"][2:] == by
        )

    def line(E):
        r = req(E, lambda r: not r["key"] and tokens(r) > 5 and r["choices"] == 1)
        return next(
            item for item in report(E, ["request"])["requests"] if item["id"] == r["ids"][0]
        )

    def long(E):
        return req(E, lambda r: tokens(r) > 9)

    def resend(E):
        return req(
            E,
            lambda r: (
                r["kind"] == "resend"
                and not by_id(r)
                and sum(x.get("key") == r["key"] and bool(x["ids"]) for x in E) > 1
            ),
        )

    def stages(E):
        return [e for e in E if e["type"] == "processes" and e["stages"]]

    def period(E):
        return next(e for e in E if e.get("period") and e.get("final") and e["result"]["lines"])[
            "result"
        ]["lines"][0]

    def other_weights(E):
        r = long(E)
        r["text"] = r["text"][:21] + reference(99, r["body"])[0][21:]

    def status(E):
        return [e for e in E if e["type"] == "status" and e["problems"] == []][-1]

    def resumed(E):
        return req(E, lambda r: r["resumes"] and r["api"] == "responses")

    return [
        ("B1 an answer equals", other_weights),
        (
            "B1 an answer equals",
            lambda E: (r := long(E)).update(text=r["text"][:7] + r["text"][:-7]),
        ),
        ("B1 one generation", lambda E: long(E)["gens"].append(77)),
        ("A4 a cut", lambda E: (r := long(E)).update(end="left", text=r["text"][7:])),
        ("A1 headers", lambda E: long(E)["headers"].update({"Ringserve-Generation": "77"})),
        ("A1 only", lambda E: long(E).update(asked=77)),
        ("A7", lambda E: req(E, lambda r: r["choices"] == 4 and tokens(r) > 20)["texts"].reverse()),
        ("F14", lambda E: resumed(E)["events"].pop(2)),
        (
            "G1 ",
            lambda E: req(E, lambda r: r["gens"] == [1] and not r["key"]).update(
                sent=1e4, ended=1e4 + 1
            ),
        ),
        ("G17", lambda E: long(E)["body"].update(model="other")),
        ("B6 no request hangs", lambda E: long(E).update(end="hang")),
        ("A4, B6", lambda E: long(E).update(end="cut")),
        ("A5", lambda E: long(E).update(end="refused", status=429, code="overloaded")),
        ("F12 a key", lambda E: resend(E).update(ids=["chatcmpl-9-0"])),
        ("F12 another body", lambda E: resend(E).update(kind="other body")),
        ("B10 one process", lambda E: (p := stages(E)[3])["stages"].append(p["stages"][0])),
        ("B2", lambda E: E.append({**stages(E)[0], "t": 1e4})),
        (
            "B4 the process list",
            lambda E: next(e for e in E if e["type"] == "settled")["stages"].pop(),
        ),
        ("S8 a number", lambda E: E.append({**next(e for e in E if e.get("seed")), "seed": 99})),
        ("S8, G13", lambda E: status(E)["loads"].append([1, "serving"])),
        (
            "B7 no row",
            lambda E: (item := line(E)).update(rows=item["rows"] + item["cached_tokens"] + 1),
        ),
        ("U2 no row", lambda E: line(E).update(rows=1)),
        ("U1", lambda E: (item := line(E)).update(rows=item["rows"] + 1)),
        ("U4 an answered", lambda E: line(E).update(result="failed")),
        (
            "B7 no row",
            lambda E: (item := line(E)).update(completion_tokens=item["completion_tokens"] + 1),
        ),
        ("U2 delivered", lambda E: report(E, ["request"])["requests"].remove(line(E))),
        (
            "U3 no tokens",
            lambda E: report(E, ["request"])["requests"].append(
                {**line(E), "id": "x", "prompt_tokens": 99999}
            ),
        ),
        ("B7 each", lambda E: report(E, [])["stages"][-1].update(rows=10**9)),
        ("U7 a complete", lambda E: period(E).update(rows=-1)),
        ("U7 periods", lambda E: period(E).update(rows=-1)),
    ]


def main():
    events = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    j = Judge(events)
    if "--plant" in sys.argv:

        def count(j, rule):
            return sum(len(v) for k, v in j.found.items() if k.startswith(rule))

        caught = []
        for rule, change in plants(events):
            change(
                changed := [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
            )
            caught.append(count(Judge(changed), rule) > count(j, rule))
            print(rule, "caught" if caught[-1] else "MISSED")
        print(f"caught {sum(caught)} of {len(caught)} planted faults")
        return not all(caught)
    for name in sorted(j.judged):
        print(
            f"{'BROKEN' if j.found[name] else 'held':6} "
            f"{len(j.found[name]):4}/{j.judged[name]:<6} {name}"
        )
        for about in j.found[name][:3]:
            print("         ", str(about)[:900])
    print(
        "requests",
        len(j.rs),
        dict(Counter(r["end"] + ":" * bool(r["code"]) + r["code"] for r in j.rs)),
    )
    print(
        "faults",
        dict(Counter(f[2] for f in j.faults)),
        "commands",
        dict(Counter(f"{c['args'][0]}:{c['result']['rc']}" for c in j.cmds)),
    )
    print(
        "usage complete:",
        getattr(j, "complete_usage", None),
        "| broken:",
        [name for name, v in j.found.items() if v],
    )
    return any(j.found.values())


if __name__ == "__main__":
    sys.exit(int(main()))
