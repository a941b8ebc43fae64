"""Checks a run's record against the promises: judge.py FOLDER [PROGRAM]"""

import itertools
import json
import subprocess
import sys
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STARTING_S = 15


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def brief(seen):
    shown = {k: v for k, v in seen.items() if k not in ("body", "text", "names", "reference")}
    return shown | {"model": seen["body"]["model"]}


def tokens(counts):
    return counts["prompt_tokens"], counts["completion_tokens"]


class Judge:
    def __init__(self, folder, program):
        self.folder, self.program = folder, program
        self.broken, self.counts = defaultdict(list), Counter()
        record = [seen for path in folder.glob("clients.jsonl") for seen in read(path)]
        self.record = sorted(record, key=lambda seen: seen["sent"])
        self.answered = [seen for seen in self.record if seen.get("status") == 200]
        self.events = read(folder / "events.jsonl")
        self.commands = [each for each in self.events if each["what"] == "command"]
        self.faults = [each for each in self.events if each["what"] == "fault"]
        self.loads = {row["generation"]: row for row in self.last("history")["loads"]}

    def require(self, holds, rule, *evidence):
        if not holds:
            self.broken[rule].append(evidence)

    def last(self, *words):
        return [c for c in self.commands if tuple(c["words"][: len(words)]) == words][-1]["result"]

    def met(self, began, end, *prefixes):
        """Whether a node whose name starts so was failing then, or coming back."""
        return any(
            fault["began"] < end and began < fault["at"] + STARTING_S
            for fault in self.faults
            if any(name.startswith(prefixes) for name in fault["nodes"])
        )

    def _refer(self, model):
        own = [s for s in self.answered if self.loads[s["generation"]]["model"] == model]
        bodies = list(dict.fromkeys(json.dumps(seen["body"]) for seen in own))
        argv = [self.program, "reference", model]
        lines = subprocess.check_output(argv, input="\n".join(bodies), text=True).splitlines()
        answers = dict(zip(bodies, map(json.loads, lines), strict=True))
        for seen in own:
            answer = answers[json.dumps(seen["body"])]
            [choice] = answer["choices"]
            text = choice["message"]["content"] if "message" in choice else choice["text"]
            seen["reference"] = text or "", choice["finish_reason"], tokens(answer["usage"])

    def answers(self):
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._refer, {row["model"] for row in self.loads.values()}))
        first_sent, id_of = {}, {}
        changes = [c for c in self.commands if c.get("model") and not c["status"]]
        complete = [
            c
            for c in changes
            if c["kind"] in ("load", "swap", "promote", "rollback", "rollback to", "last")
        ]
        for seen in self.record:
            how, status, error = seen["how"], seen.get("status"), seen.get("error")
            self.counts[f"{how} {status} {error['code'] if error else ''}"] += 1
            began = first_sent.setdefault(seen["key"] or seen.get("id"), seen["sent"])
            span = seen["sent"], seen["end"]
            if how != "left" and not seen.get("done"):
                down = self.met(*span, "gw")
                self.require(down or how == "ended", "4: no answer or refusal", brief(seen))
                self.require(how != "ended" or error, "4: neither answer nor error", brief(seen))
                self.require(status != 422 or seen["kind"] == "changed", "4: 422", brief(seen))
                self.require(status in (None, 200, 410, 422, 429, 503), "4: status", brief(seen))
                excused = down or self.met(*span, "h") or (seen["key"] and status != 200)
                swapped = any(
                    c.get("kind") == "swap" and c["began"] < span[1] and span[0] < c["at"]
                    for c in self.commands
                )
                self.require(excused or swapped, "a stream noticed", brief(seen))
                self.require(seen["kind"] != "last" or status == 410, "4: key lost", brief(seen))
            if status != 200:
                continue
            generation, (text, *_) = seen["generation"], seen["reference"]
            model, name = seen["body"]["model"], [seen["id"], f"generation-{generation}"]
            self.require(self.loads[generation]["name"] == model, "1: other model", brief(seen))
            self.require(all(each == name for each in seen["names"]), "1: mixed", brief(seen))
            self.require(text.startswith(seen["text"]), "1: wrong text", brief(seen))
            self.require(seen["kind"] != "changed", "4: a key took another body", brief(seen))
            if seen.get("done"):
                self.counts["complete answers"] += 1
                got = seen["text"], seen["finish"], tokens(seen["usage"])
                self.require(got == seen["reference"], "1: wrong answer", brief(seen))
            for change in complete:
                if change["model"] == model and change["at"] < began:
                    newer = generation >= change["result"]["generation"]
                    self.require(newer, "1: older generation", brief(seen), change)
            if key := seen["key"]:
                self.counts["answers to a key that had one"] += key in id_of or "cmpl-" in key
                wanted = id_of.setdefault(key, key if "cmpl-" in key else seen["id"])
                self.require(wanted == seen["id"], "4: two answers", brief(seen))

    def saved_loads(self):
        """Each must serve, whether or not a command waited, unless an operator ended it first.

        No fault lasts as long as a load may take, so only a plan with a ghost for a host may fail.
        """
        rows = [row for command in self.commands for row in command["result"].get("loads", [])]
        failures = {row["generation"]: row["outcome"] for row in rows if row["state"] == "failed"}
        served = {row["generation"] for row in rows if row["complete"] or row["state"] == "serving"}
        served |= {seen["generation"] for seen in self.answered}
        aborted = {c["result"].get("generation") for c in self.commands if c["words"][0] == "abort"}
        newest = {row["name"]: generation for generation, row in self.loads.items()}
        for generation, row in self.loads.items():
            if generation in failures:
                why = failures[generation]
                self.require("ghost" in why, "3: a saved load failed", generation, why)
            else:
                was_ended = generation in aborted or generation < newest[row["name"]]
                self.require(generation in served or was_ended, "3: a saved load never served", row)

    def expected_problems(self, status):
        """The models share their hosts, so one's standby may be running the other's stages."""
        busy = {stage["host"] for stage in status["stages"]}
        paths = [c["words"][1] for c in self.commands if c.get("kind") == "last" and "model" in c]
        plans = [tomllib.loads((self.folder / Path(path).name).read_text()) for path in paths]
        lists = [ring["standby"] for plan in plans for ring in plan["rings"] if ring["standby"]]
        return Counter(no_standby=sum(map(busy.issuperset, lists)))

    def changes(self):
        numbers = []
        for command in self.commands:
            kind, result = command.get("kind"), command["result"]
            if command.get("model"):
                self.counts[f"{kind}: exit {command['status']}"] += 1
                self.require(command["status"] != 124, "a command did not end", command)
            self.require("Traceback" not in command["said"], "a command crashed", command)
            self.require(kind != "fail" or command["status"], "a ghost served", command)
            if "weights" in command and (generation := result.get("generation")):
                row = self.loads.get(generation, {"model": ""})
                same = row["model"].endswith(f"v{command['weights']}")
                self.require(same, "3: a saved load is lost", command, row)
                numbers += [generation] * (kind != "rollback to")
            if kind == "last":
                self.require(not command["status"], "3: no convergence", command)
        self.require(len(set(numbers)) == len(numbers), "3: a generation was reused", numbers)
        self.saved_loads()
        status = self.last("status")
        kinds = Counter(problem["kind"] for problem in status["problems"])
        self.require(kinds <= self.expected_problems(status), "a problem stays", status["problems"])
        for event in self.events:
            if event["what"] == "fault":
                roles = "+".join(sorted({name.rstrip("0123456789") for name in event["nodes"]}))
                self.counts[f"fault: {event['how']} {roles}"] += 1
            if event["what"] == "ended by itself":
                self.counts[f"{event['role']} ended by itself"] += 1
                # A loader ends with its ledger's process, and leaves the restart to its service.
                may_end = ["loader"] * self.met(event["at"], event["at"], "ledger")
                self.require(event["role"] in may_end, "a node crashed", event)
            if event["what"] == "case":
                self.require(event["whole"], "the store did not come back", event)
        for log in [*self.folder.glob("[hgl]*.txt"), *self.folder.glob("c/[agl]*/node.log")]:
            text = log.read_text()
            self.require("Traceback" not in text, "a traceback", log)
            self.require("halted" not in text, "the store halted", log)

    def usage(self):
        report = self.last("usage", "--by", "request")
        self.require(report["complete"], "5: a gap with no loss", report["gaps"])
        lines = {(line["generation"], line["id"]): line for line in report["requests"]}
        sends = defaultdict(list)
        for seen in self.answered:
            sends[seen["generation"], seen["id"]].append(seen)
        for name, own in sends.items():
            line, seen = lines.get(name, defaultdict(int)), own[0]
            prompt, count = seen["reference"][2]
            got = max(each["text"].count(" ") for each in own)
            self.require(got <= line["completion_tokens"] <= count, "5: bill", line, brief(seen))
            ahead = seen["body"]["max_tokens"] if "stop" in seen["body"] else count
            self.require(line["rows"] <= prompt + ahead - 1, "5: too many rows", line)
            if done := [each for each in own if each.get("done")]:
                self.counts["bills that were checked"] += 1
                billed = tokens(line), line["tenant"], line["model"], line["result"]
                owed = (prompt, count), seen["tenant"], seen["body"]["model"], "completed"
                self.require(billed == owed, "5: a wrong bill", line, owed)
                cached = min(s["usage"]["prompt_tokens_details"]["cached_tokens"] for s in done)
                rows = prompt - cached + count - 1
                self.require(line["rows"] >= rows, "5: too few rows", line, rows)
                if line["attempts"] == 1 and "stop" not in seen["body"]:
                    self.counts["rows that were checked exactly"] += 1
                    exact = (line["rows"], line["repeated_rows"]) == (rows, 0)
                    self.require(exact, "5: one attempt, not exact", line, rows)
        strangers = [v for k, v in lines.items() if k not in sends and v["prompt_tokens"]]
        nameless = [s for s in self.record if s["how"] != "ended" and "status" not in s]
        self.counts["bills for answers that a broken connection lost"] = len(strangers)
        self.require(len(strangers) <= len(nameless), "5: billed, never answered", *strangers[:3])
        self.totals(lines)

    def totals(self, lines):
        for total in self.last("usage", "--by", "tenant,model")["lines"]:
            own = [v for v in lines.values() if all(v[k] == total[k] for k in ("tenant", "model"))]
            for column in ("prompt_tokens", "cached_tokens", "completion_tokens", "rows"):
                same = total[column] == sum(line[column] for line in own)
                self.require(same, "5: a total differs", total, column)
        exported = {}
        for command in self.commands:
            words, result = tuple(command["words"]), command["result"]
            if command.get("kind") == "export" and (result.get("complete") or words in exported):
                self.counts["exports that were made again"] += words in exported
                same = exported.setdefault(words, result) == result
                self.require(same, "5: a closed period changed", words)

    def times(self):
        """How long no key could be bound, beside how late the machine woke a sleeper."""
        bound = sorted(s["end"] for s in self.answered if s["kind"] == "probe")
        waits = sorted(((b - a, a) for a, b in itertools.pairwise(bound)), reverse=True)
        ticks = [event for event in self.events if event["what"] == "tick"]
        print("longest times with no key:", *(f"{s:.1f} s at {at:.0f};" for s, at in waits[:4]))
        print(f"latest wake: {max(each['late'] for each in ticks):.2f} s")

    def report(self):
        print(len(self.record), "requests", json.dumps(dict(sorted(self.counts.items()))))
        for rule, cases in self.broken.items():
            print("BROKEN", rule, len(cases), *(str(case)[:900] for case in cases[:3]), sep="\n  ")
        sys.exit(bool(self.broken))


if __name__ == "__main__":
    program = sys.argv[2] if sys.argv[2:] else Path(sys.executable).with_name("ringserve")
    judge = Judge(Path(sys.argv[1]), program)
    for check in (judge.answers, judge.changes, judge.usage, judge.times):
        check()
    judge.report()
