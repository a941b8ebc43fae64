"""Plants one lie for each rule of the judge: python -m tests.record.doctor FOLDER...

A lie that a record has no place for is skipped, so give records of all the scenes between them.
"""

import pickle
import re
import sys
from contextlib import suppress
from pathlib import Path

from tests.record import answers, bills, judge, loads
from tests.record.record import Record


def call(v, **wanted):
    """A whole answer that was sent once and ran once, with these fields in it or in its body."""
    once = {line["id"] for line in lines(v) if line["attempts"] == 1 and line["completion_tokens"]}
    for each in v.answered:
        if bills.gaps_over(v, [each]):
            continue
        fields = each | each["body"]
        plain = each["done"] and not {"stop", "stop_sequences"} & set(fields)
        if plain and each["id"] in once and all(fields.get(k) == w for k, w in wanted.items()):
            return each
    raise IndexError


def lines(v):
    return v.last("usage", "--by", "request")["requests"]


def bill(v, **wanted):
    name = call(v, **wanted)["id"]
    return next(line for line in lines(v) if line["id"] == name)


def add(line, column, amount):
    line[column] += amount


def stages(v):
    return next(event["stages"] for event in v.noted("stages") if event["stages"])


def send_after(v, kind, older, **wanted):
    change = v.did(kind)[-1]
    own = call(v, model=change["model"], key=None, pin=None, **wanted)
    own.update(sent=change["at"] + 1, generation=change["result"]["generation"] - older)


def device(v):
    nodes = [node for each in v.commands for node in each["result"].get("nodes", [])]
    return next(each for node in nodes for each in node["devices"] if each["budget_bytes"])


def scores(v):
    return next(each["theirs"][0] for each in v.answered if each["done"] and "theirs" in each)


def keep_stale(v):
    old = v.noted("woke")[0]["generation"]
    for event in v.noted("stages"):
        event["stages"].append([old, "large", "99", "h1", 1])


def grow(v):
    end = next(fault["at"] for fault in v.faults if fault["how"] == "slow")
    [event for event in v.noted("memory") if event["at"] < end][-1]["bytes"] *= 2


def forget_load(v):
    generation = v.did("load")[-1]["result"]["generation"]
    rows = v.last("history")["loads"]
    rows[:] = [row for row in rows if row["generation"] != generation]


def revive(v):
    generation = int(v.did("unload")[-1]["words"][1])  # An earlier one may have had no copy.
    [row] = [row for row in v.last("history")["loads"] if row["generation"] == generation]
    row["state"] = "serving"


def reuse(v):
    first, *_, last = [c for c in v.did("load", "save", "last") if "weights" in c]
    last["result"]["generation"] = first["result"]["generation"]


def add_load(v, state):
    row = {"generation": 2**40, "name": "large", "model": "large1", "complete": False}
    v.loads[2**40] = row = row | {"state": state, "outcome": "no host has it"}
    v.last("history")["loads"].append(row)


def add_gap(v):
    gap = {"cause": "host h0 lost power or its disk", "since": 1, "until": 2}
    v.last("usage", "--by", "request")["gap_details"].append(gap)


def omit_count(v):
    call(v, kind="steady")["usage"][-1][2] = None


def calm_call(v):
    """One that met no fault, and no change that may end it."""
    v.faults.clear()
    v.noted("run")[0]["lossless"] = True
    return call(v, stream=True)


def empty_periods(v):
    for command in v.did("random export"):
        command["result"].get("requests", []).clear()


def export_again(v):
    export = [c for c in v.did("export") if c["result"]["complete"]][-1]
    export["result"]["lines"].append(bill(v))


LIES = {
    "1: mixed": lambda v: call(v)["names"].append([call(v)["id"], 999]),
    "1: other model": lambda v: call(v)["body"].update(model="third"),
    "1: wrong texts": lambda v: add(call(v)["texts"], "0", "x"),
    "1: wrong scores": lambda v: add(call(v, logprobs=True)["scores"]["0"], -1, 1e-7),
    "1: wrong finishes": lambda v: call(v)["finishes"]["0"].append("stop"),
    "1: not as transformers": lambda v: add(scores(v), 0, 0.01),
    "1: not the named generation": lambda v: call(v).update(pin=999),
    "1: a hidden canary": lambda v: send_after(v, "hidden", 0),
    "1: a hidden canary answered a plain key": lambda v: send_after(v, "hidden", 0, tenant="mid"),
    "1: older generation": lambda v: send_after(v, "load", 1),
    "1: an ended generation": lambda v: send_after(v, "unload", 0),
    "1: no name": lambda v: call(v)["legs"][0].update(names=[], gateway="gw1"),
    "2: a stale stage lives": keep_stale,
    "3: a saved load is lost": forget_load,
    "3: the history changed": forget_load,
    "3: a generation was reused": reuse,
    "3: a saved load failed": lambda v: add_load(v, "failed"),
    "3: a saved load never served": lambda v: add_load(v, "placing"),
    "3: unload failed": lambda v: v.did("unload")[0].update(status=1),
    "3: an unload was undone": revive,
    "3: no convergence": lambda v: v.did("last")[0].update(status=1),
    "3: a doubled stage": lambda v: stages(v).append(stages(v)[0]),
    "3: a host not named": lambda v: stages(v).append(["1", "large", "0", "h9", 1]),
    "3: not converged": lambda v: v.noted("settled")[0]["stages"].pop(),
    "4: an event repeated or skipped": lambda v: call(v, api="responses")["marks"].append(1),
    "4: a cut answer looks whole": lambda v: call(v, model="large")["texts"].update({"0": ""}),
    "4: another's stream": lambda v: call(v).update(kind="stolen"),
    "4: two answers": lambda v: call(v).update(key="chatcmpl-1-0"),
    "4: no answer or refusal": lambda v: call(v)["legs"][-1].update(done=False),
    "4: no retry": lambda v: call(v)["legs"][0].update(status=429),
    "4: a lost stream": lambda v: calm_call(v).update(done=False, code="stalled"),
    "4: a cut answer has a finish reason": lambda v: call(v, n=1).update(done=False, code="x"),
    "4: a key is lost": lambda v: call(v).update(kind="last", done=False, status=503),
    "4: a refusal with no cause": lambda v: call(v).update(status=500, id=None),
    "4: memory grows": grow,
    "5: an answer's usage": lambda v: add(call(v)["usage"][0], 1, 1),
    "5: a gap stays": lambda v: v.last("usage", "--by", "request").update(complete=False),
    "5: gaps and complete disagree": lambda v: v.last("usage").update(complete=True, gaps=["x"]),
    "5: a gap with no loss": add_gap,
    "5: a total differs": lambda v: add(bill(v), "cached_tokens", 1),
    "5: a closed period changed": export_again,
    "5: a period lacks": empty_periods,
    "5: too much cached": lambda v: bill(v).update(cached_tokens=bill(v)["prompt_tokens"] + 1),
    "5: no cached count": omit_count,
    "5: bill": lambda v: add(bill(v), "completion_tokens", 1),
    "5: a wrong bill": lambda v: add(bill(v), "prompt_tokens", 1),
    "5: another's bill": lambda v: bill(v).update(tenant="other"),
    "5: too many rows": lambda v: add(bill(v), "rows", bill(v)["cached_tokens"] + 1),
    "5: too few rows": lambda v: add(bill(v), "rows", -1),
    "5: one attempt, not exact": lambda v: add(bill(v), "repeated_rows", 1),
    "5: billed, never answered": lambda v: lines(v).append(bill(v) | {"id": "other"}),
    "5: a stage's rows": lambda v: add(v.last("usage", "--by", "stage")["stages"][0], "rows", 1),
    "5: periods do not add up": lambda v: v.did("rest")[0]["result"]["lines"].append(bill(v)),
    "another tenant's cache": lambda v: bill(v, kind="copied").update(cached_tokens=16),
    "a problem stays": lambda v: v.last("status")["problems"].append({"kind": "copies_away"}),
    "a device overfull": lambda v: add(device(v), "cache_bytes", 4e10),
}


def caught(honest, rules):
    """Those of the rules that convict this record with their lie in it."""
    before, saved, found = judge.judge(honest), pickle.dumps(honest), set()
    for rule in rules:
        with suppress(IndexError, StopIteration):
            LIES[rule](doctored := pickle.loads(saved))
            found |= (
                {rule} if len(judge.judge(doctored)[rule]) > len(before.get(rule, [])) else set()
            )
    return found


def every_rule():
    texts = (Path(module.__file__).read_text() for module in (answers, loads, bills))
    return {*LIES, *re.findall(r'(?<!f)"(\d: [^"]+)"', "".join(texts))}


if __name__ == "__main__":
    missed = every_rule()
    for folder in sys.argv[1:]:
        missed -= caught(Record(Path(folder), judge.PROGRAM), missed)
    print(len(LIES) - len(missed), "lies were caught. Missed:", sorted(missed))
    sys.exit(bool(missed))
