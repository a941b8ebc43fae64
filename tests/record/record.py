"""A run's record, with the reference of each answer."""

import functools
import json
import os
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

from tests.record import stand_in
from tests.record.callers import new_leg, take

STARTING_S = 15


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def drains(folder):
    """When a loader first logged that a ring of each generation drains."""
    logs = [*folder.glob("l*.txt"), *folder.glob("c/l*/node.log")]
    lines = [line for log in logs for line in log.read_text().splitlines()]
    said = [json.loads(line) for line in lines if "now draining" in line]
    latest_first = sorted(said, key=lambda each: each["time"], reverse=True)
    return {e["generation"]: datetime.fromisoformat(e["time"]).timestamp() for e in latest_first}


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


def refer(program, definitions, model, api, bodies):
    if own := definitions.get(Path(model).name):
        return [stand_in.answer(own["seed"], own["layers"], body) for body in bodies]
    argv = [program, "reference", model, "--api", api, "--precision", "float32"]
    given = "\n".join(map(json.dumps, bodies))
    lines = subprocess.check_output(argv, input=given.encode()).splitlines()
    for line, leg in zip(lines, legs := [new_leg("") for _ in bodies], strict=True):
        take(leg, json.loads(line))
    return legs


class Record:
    def __init__(self, folder, program):
        self.folder, self.program = folder, program
        self.broken, self.counts = defaultdict(list), Counter()
        self.events = read(folder / "events.jsonl")
        self.commands, self.faults = self.noted("command"), self.noted("fault")
        # A recovery gives up loads, so the last history may not have them all.
        rows = [row for each in self.ran("history") for row in each["result"]["loads"]]
        self.loads = {row["generation"]: row for row in rows}
        calls = [joined(call) for path in folder.glob("calls-*.jsonl") for call in read(path)]
        self.calls = sorted(calls, key=lambda call: call["sent"])
        self.answered = [call for call in self.calls if call["id"]]
        self.draining_at = drains(folder)
        self._add_references()

    def noted(self, what):
        return [event for event in self.events if event["what"] == what]

    def did(self, *kinds):
        return [c for c in self.commands if c.get("kind") in kinds and not c["status"]]

    def ran(self, *words):
        own = [c for c in self.commands if tuple(c["words"][: len(words)]) == words]
        return [command for command in own if not command["status"]]

    def last(self, *words):
        return self.ran(*words)[-1]["result"]

    def is_recovered(self):
        return bool(self.noted("gave up"))

    def is_given_up(self, moment):
        """Whether every copy of what was confirmed by then was later destroyed."""
        return any(event["kept"] <= moment < event["at"] for event in self.noted("gave up"))

    def met(self, began, end, *prefixes, hows=None):
        """Whether a node whose name starts so was failing then, or coming back."""
        return any(
            fault["began"] < end and began < fault["at"] + STARTING_S
            for fault in self.faults
            if any(name.startswith(prefixes) for name in fault["nodes"])
            and (not hows or fault["how"] in hows)
        )

    def require(self, holds, rule, *evidence):
        if not holds:
            self.broken[rule].append(evidence)

    def check(self, holds, rule, call, *more):
        if not holds:
            self.broken[rule].append([*more, brief(call)])

    def _model_of(self, generation):
        if generation not in self.loads:
            [own] = [
                c
                for c in self.commands
                if "weights" in c and c["result"].get("generation") == generation
            ][:1]
            name = own["model"]
            self.loads[generation] = {"name": name, "model": f"{name}{own['weights']}"}
        return self.loads[generation]["model"]

    def _add_references(self):
        groups, scorers = defaultdict(list), {}
        for n, call in enumerate(self.answered):
            groups[self._model_of(call["generation"]), call["api"], n // 3000].append(call)
        definitions = {each["folder"]: each for each in self.noted("weights")}
        work = functools.partial(refer, self.program, definitions)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            jobs = [pool.submit(work, *k[:2], [c["body"] for c in v]) for k, v in groups.items()]
        for job, ((model, *_), calls) in zip(jobs, groups.items(), strict=True):
            for call, reference in zip(calls, job.result(), strict=True):
                call["reference"], body = reference, stand_in.plain(call["body"])
                if body.get("echo") and body.get("logprobs"):
                    from tests.record.experts import scorer

                    scorers[model] = scorers.get(model) or scorer(model)
                    call["theirs"] = [scorers[model](prompt) for prompt in body["prompts"]]
