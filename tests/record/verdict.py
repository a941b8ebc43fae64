"""Checks a record of scenes.py against the promises: python -m tests.record.verdict FOLDER"""

import functools
import json
import os
import subprocess
import sys
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

from tests.record import stand_in
from tests.record.callers import new_leg, take
from tests.record.judge import Judge, read, tokens

COLUMNS = ("prompt_tokens", "cached_tokens", "completion_tokens", "rows", "repeated_rows")
COMPLETING = ("load", "promote", "rollback", "rollback to", "last")
STALE_S = 10


def joined(call):
    """A call with all that its legs delivered."""
    legs, last = call["legs"], call["legs"][-1]
    for field, empty in (("texts", str), ("finishes", list), ("scores", list)):
        call[field] = defaultdict(empty)
        for index, part in (item for leg in legs for item in leg[field].items()):
            call[field][index] += part
    for field in ("names", "marks", "usage"):
        call[field] = [each for leg in legs for each in leg[field]]
    call["id"], call["generation"] = (call["names"] or [[None, None]])[0]
    call |= {field: last.get(field) for field in ("how", "status", "done", "summary", "end")}
    error = last.get("error", {})
    return call | {"sent": legs[0]["sent"], "code": error.get("code") or error.get("type")}


def brief(call):
    fields = ("gateway", "sent", "end", "status", "how", "events", "error", "raised")
    legs = [[leg.get(field) for field in fields] for leg in call["legs"]]
    shown = [call[field] for field in ("kind", "api", "id", "key", "pin")]
    return [*shown, call["body"]["model"], len(legs), *legs[:-2][:1], *legs[-2:]]


def refer(program, definition, model, api, bodies):
    if (number := int(model[-1])) <= 3:
        seed, layers = definition["seed"] + number, definition["layers"]
        return [stand_in.answer(seed, layers, body) for body in bodies]
    argv, given = [program, "reference", model, "--api", api], "\n".join(map(json.dumps, bodies))
    lines = subprocess.check_output(argv, input=given.encode()).splitlines()
    for line, leg in zip(lines, legs := [new_leg("") for _ in bodies], strict=True):
        take(leg, json.loads(line))
    return legs


class Verdict(Judge):
    def __init__(self, folder, program):
        super().__init__(folder, program)
        calls = [joined(call) for path in folder.glob("calls-*.jsonl") for call in read(path)]
        self.record = sorted(calls, key=lambda call: call["sent"])
        self.answered = [call for call in self.record if call["id"]]
        self._add_references()

    def expected_problems(self, status):
        return Counter(nothing_loaded=1)

    def noted(self, what):
        return [event for event in self.events if event["what"] == what]

    def did(self, *kinds):
        return [c for c in self.commands if c.get("kind") in kinds and not c["status"]]

    def _add_references(self):
        groups, scorers = defaultdict(list), {}
        for n, call in enumerate(self.answered):
            groups[self.loads[call["generation"]]["model"], call["api"], n // 3000].append(call)
        work = functools.partial(refer, self.program, *self.noted("weights"))
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            jobs = [pool.submit(work, *k[:2], [c["body"] for c in v]) for k, v in groups.items()]
        for job, ((model, *_), calls) in zip(jobs, groups.items(), strict=True):
            for call, reference in zip(calls, job.result(), strict=True):
                call["reference"], body = reference, stand_in.plain(call["body"])
                if body.get("echo") and body.get("logprobs"):
                    from tests.record.experts import scorer

                    scorers[model] = scorers.get(model) or scorer(model)
                    call["theirs"] = [scorers[model](prompt) for prompt in body["prompts"]]

    def check(self, holds, rule, call, *more):
        if not holds:
            self.broken[rule].append([*more, brief(call)])

    def answers(self):
        for call in self.answered:
            want, name, body = call["reference"], [call["id"], call["generation"]], call["body"]
            self.check(all(each == name for each in call["names"]), "1: mixed", call)
            self.check(self.loads[name[1]]["name"] == body["model"], "1: other model", call)
            for field in ("texts", "scores", "finishes"):
                same = all(want[field].get(i, ())[: len(v)] == v for i, v in call[field].items())
                self.check(same, f"1: wrong {field}", call)
            marks = call["marks"]
            once = list(range(len(marks)) if call["api"] == "responses" else dict.fromkeys(marks))
            self.check(marks == once, "4: an event repeated or skipped", call)
            if not call["done"]:
                continue
            stock = call["legs"][0]["gateway"] == "stock"
            facts = {"all": 1, call["api"]: 1, body["model"]: 1, "stock": stock}
            facts |= {"resumed": len(call["legs"]) > 1, "choices": len(want["texts"]) > 1}
            facts["lost gateway"] = any(leg["how"] in ("broken", "silent") for leg in call["legs"])
            facts |= {"echo": body.get("echo"), "long": want["usage"][0][0] > 4000}
            self.counts.update(f"whole: {fact}" for fact, holds in facts.items() if holds)
            same = all(call[field] == want[field] for field in ("texts", "scores", "finishes"))
            same &= call["summary"] in (None, want["texts"]["0"])
            self.check(same, "4: a cut answer looks whole", call)
            used = [each[:2] for each in call["usage"]]
            self.check(used == [want["usage"][0][:2]], "5: an answer's usage", call, used)
            for n, theirs in enumerate(call.get("theirs", [])):
                self.counts["prompts scored by transformers"] += 1
                ours = call["scores"][str(n * body["n"])][1:]
                worst = max((abs(a - b) for a, b in zip(ours, theirs, strict=False)), default=0)
                self.check(worst < 0.002, "1: not as transformers", call, worst)

    def generations(self):
        first_sent, id_of = {}, {}
        hidden = {c["result"]["generation"] for c in self.did("hidden")}
        complete, ended = self.did(*COMPLETING), self.did("abort", "unload")
        for call in self.record:
            began = first_sent.setdefault(call["key"] or call["id"], call["sent"])
            if not (generation := call["generation"]):
                continue
            self.check(call["kind"] not in ("stolen", "changed"), "4: another's stream", call)
            self.check(call["pin"] in (None, generation), "1: not the named generation", call)
            self.check(call["pin"] or generation not in hidden, "1: a hidden canary", call)
            self.counts["answers of hidden canaries"] += generation in hidden
            done = [c for c in complete if c["model"] == call["body"]["model"] and c["at"] < began]
            floor = max((c["result"]["generation"] for c in done), default=0)
            self.check(generation >= floor, "1: older generation", call, floor)
            gone = [c["result"]["generation"] for c in ended if c["at"] < began]
            self.check(generation not in gone, "1: an ended generation", call)
            if key := call["key"]:
                wanted = id_of.setdefault(key, call["id"] if key.startswith("key-") else key)
                self.check(wanted == call["id"], "4: two answers", call)

    def _is_excused(self, call, ending):
        """Whether the manual lets this answer, which had begun, end unfinished."""
        hows = [leg["how"] for leg in call["legs"]]
        if call["how"] == "left":
            return True
        if call["code"] != "generation_retired":
            return not call["body"]["stream"] and self.met(call["sent"], call["end"], "gw")
        own = [c for c in ending if c.get("model") == call["body"]["model"]]
        kinds = {c["kind"] for c in own if c["began"] < call["end"] and call["sent"] < c["at"]}
        resent = self.met(call["sent"], call["end"], "gw")
        return "unload" in kinds or (kinds and resent) or (call["status"] == 410 and "left" in hows)

    def endings(self):
        ending = self.did("unload", "rollback", "rollback to")
        for call in self.record:
            how, status, kind = call["how"], call["status"], call["kind"]
            self.counts[f"{kind}: {how} {status} {call['code'] or ''}"] += 1
            for leg in call["legs"]:
                lost = leg["how"] in ("broken", "silent") and self.met(
                    leg["sent"], leg["end"], "gw"
                )
                told = leg["how"] == "left" or leg.get("done") or "error" in leg
                self.check(told or lost, "4: no answer or refusal", call)
                self.check(leg.get("status") not in (429, 503) or leg["retry"], "4: no retry", call)
            if status == 200 or call["id"]:
                self.check(call["done"] or self._is_excused(call, ending), "4: a lost stream", call)
            elif status:
                allowed = {429, *[404, 410, 503] * bool(call["pin"])}
                allowed |= {410, 422} if kind in ("stolen", "changed") else set()
                allowed |= {410} if kind == "resend" else set()
                allowed |= {503} if self.met(call["sent"], call["end"], "") else set()
                full = call["code"] == "gateway_full"
                self.check(status in allowed or full, "4: a refusal with no cause", call)

    def processes(self):
        named = defaultdict(set)
        for path in self.folder.glob("*[0-9].toml"):
            for ring in tomllib.loads(path.read_text())["rings"]:
                named[ring["name"]] |= {*ring["standby"], *(s["host"] for s in ring["stages"])}
        for event in self.noted("stages"):
            places = [tuple(stage[:4]) for stage in event["stages"]]
            self.require(len(set(places)) == len(places), "3: a doubled stage", event)
            self.require(all(p[3] in named[p[1]] for p in places), "3: a host not named", event)
        for event in self.noted("settled"):
            running = [stage[:4] for stage in event["stages"]]
            keys = ("generation", "ring", "index", "host")
            shown = sorted([str(each[key]) for key in keys] for each in event["status"]["stages"])
            placed = [stage[3] for stage in sorted(running, key=lambda stage: int(stage[2]))]
            same = running == shown and event["planned"] in (None, placed)
            self.require(same, "3: not converged", event["at"], running, shown)
        for woke in self.noted("woke"):
            lists = [e for e in self.noted("stages") if e["at"] > woke["at"] - 1]
            clean = [e["at"] for e in lists if all(s[0] != woke["generation"] for s in e["stages"])]
            seconds = min(clean, default=float("inf")) - woke["at"]
            self.counts[f"stale stages gone after {seconds:.1f} s"] += 1
            self.require(seconds < STALE_S, "2: a stale stage lives", woke)
        for fault in [each for each in self.faults if each["how"] == "slow"]:
            sizes = [
                e["bytes"] for e in self.noted("memory") if fault["began"] < e["at"] < fault["at"]
            ]
            before, after = max(sizes[:-10]), max(sizes[-10:])
            self.counts[f"MB in a slow stage's two minutes: {before >> 20}, {after >> 20}"] += 1
            self.require(after < 1.1 * before, "4: memory grows", before, after)

    def _bill(self, line, own):
        call, body = own[0], stand_in.plain(own[0]["body"])
        (prompt, count, *_), choices = (
            call["reference"]["usage"][0],
            len(call["reference"]["texts"]),
        )
        got = max(sum(text.count(" ") for text in each["texts"].values()) for each in own)
        got *= body["model"] == "large" and not body.get("echo")
        self.check(got <= line["completion_tokens"] <= count, "5: bill", call, line, got, count)
        owner = line["tenant"], line["model"]
        self.check(owner == (call["tenant"], body["model"]), "5: another's bill", call, line)
        ahead = body["max_tokens"] * choices if body["stop"] else count
        unread = choices if body["max_tokens"] else len(body["prompts"])
        self.check(line["rows"] <= prompt + ahead - unread, "5: too many rows", call, line)
        if call["kind"] == "copied" and line["attempts"] == 1:
            self.check(not line["cached_tokens"], "another tenant's cache", call, line)
        if not (done := [each for each in own if each["done"] and each["usage"]]):
            return 0
        self.counts["bills that were checked"] += 1
        billed = *tokens(line), line["result"]
        self.check(billed == (prompt, count, "completed"), "5: a wrong bill", call, line, count)
        cached = [each["usage"][-1][2] for each in done]
        rows = prompt - min(cached) + count - unread
        self.check(line["rows"] >= rows, "5: too few rows", call, line, rows)
        if line["attempts"] == choices and not body["stop"]:
            self.counts["rows that were checked exactly"] += 1
            exact = (line["rows"], line["cached_tokens"]) == (rows, cached[0])
            exact &= choices > 1 or not line["repeated_rows"]
            self.check(exact, "5: one attempt, not exact", call, line, rows)
        return rows

    def usage(self):
        report = self.last("usage", "--by", "request")
        self.require(report["complete"], "5: a gap with no loss", report["gaps"])
        lines = {(line["generation"], line["id"]): line for line in report["requests"]}
        sends, least, first = defaultdict(list), Counter(), Counter()
        for call in self.answered:
            sends[call["generation"], call["id"]].append(call)
        for name, own in sends.items():
            least[name[0]] += self._bill(lines.get(name, defaultdict(int)), own)
        strangers = [v for k, v in lines.items() if k not in sends and v["prompt_tokens"]]
        # The transport may have sent any request twice that it had not yet seen an event of.
        unseen = [c for c in self.record if not c["status"] or c["legs"][0]["gateway"] == "stock"]
        unseen = [c for c in unseen if self.met(c["sent"], c["end"], "gw")]
        self.counts["bills for answers that a broken connection lost"] = len(strangers)
        for line in strangers:
            began = datetime.fromisoformat(line["began"]).timestamp()
            near = any(
                c["tenant"] == line["tenant"] and -2 < began - c["sent"] < 25 for c in unseen
            )
            self.require(near, "5: billed, never answered", line)
        by_layer = defaultdict(Counter)
        for line in lines.values():
            first[line["generation"]] += line["rows"]
        for stage in self.last("usage", "--by", "stage")["stages"]:
            by_layer[stage["generation"]][stage["index"]] += stage["rows"]
            self.counts["warming rows"] += stage["warming_rows"] * (stage["index"] == 0)
            self.counts["repeated rows"] += stage["repeated_rows"] * (stage["index"] == 0)
        for generation, rows in by_layer.items():
            span = least[generation], first[generation]
            fits = span[0] <= min(rows.values()) and max(rows.values()) == rows[0] == span[1]
            self.require(fits, "5: a stage's rows", generation, rows, span)
        self.totals(lines)
        periods = {tuple(c["words"]): c["result"] for c in self.did("export", "rest")}
        parts = [line for each in periods.values() if each["complete"] for line in each["lines"]]
        for column in COLUMNS:
            sums = [sum(line[column] for line in each) for each in (parts, lines.values())]
            self.require(sums[0] == sums[1], "5: periods do not add up", column, sums)

    def coverage(self):
        """What `status` showed of the features that a client cannot see."""
        fetched = Counter()
        for status in [c["result"] for c in self.commands if c["words"] == ["status"]]:
            for ring in status.get("rings", []):
                self.counts["sightings of a lent cache"] += bool(ring["cache_lent"])
                rows = (ring["host_cache"] or {}).get("fetched_rows", 0)
                fetched |= Counter({ring["generation"]: rows})
            for device in [each for node in status.get("nodes", []) for each in node["devices"]]:
                used = device["weight_bytes"] + device["cache_bytes"]
                self.require(used <= (device["budget_bytes"] or used), "a device overfull", device)
        self.counts["rows from the host tier"] = fetched.total()
        self.counts.update(f"history: {each['action']}" for each in self.last("history")["events"])

    def judge(self):
        self.broken, self.counts = defaultdict(list), Counter()
        for name in [
            "answers",
            "generations",
            "endings",
            "changes",
            "processes",
            "usage",
            "coverage",
        ]:
            getattr(self, name)()
        return self.broken


if __name__ == "__main__":
    verdict = Verdict(Path(sys.argv[1]), Path(sys.executable).with_name("ringserve"))
    verdict.judge()
    verdict.report()
