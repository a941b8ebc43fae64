"""Judges a folder of records against the promises. The stand-in is written from its definition.

judge.py FOLDER [--calm | --blackout UNIX_TIME]
With --calm no fault ran, so a request that was sent once must show its exact rows.
So must one with a single attempt. A whole answer must be billed with the tokens that it stated.
At a blackout every host lost power. An incomplete report may then lack the last 10 s of answers.
A lost ledger excuses rows only if a host's folder was lost too, and the report says so.
"""

import functools
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import re
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import xxhash

LAYERS = 12
SYLLABLES = [c + v for c in "bdfghjklmnprstvz" for v in "aeio"]
VECTORS = Path(__file__).parents[1] / "backends/stand-in-vectors.json"
STARTING_S = 15
EARLY_200_S = 40
"""A stream that has waited so long gets its 200, which may lack the id and the generation."""
LOST_STORE = "the store was lost or restored"
REFUSALS = {410, 422, 429, 503}


@functools.cache
def tensor(seed, name):
    data = hashlib.shake_256(f"stand-in/{seed}/{name}".encode()).digest(16384)
    return np.frombuffer(data, "<u4") | np.uint32(1)


def ids_of(text):
    return [zlib.crc32(piece.encode()) for piece in re.findall(r"\s?\S{1,16}|\s", text)]


def prompt_of(body):
    if "prompt" in body:
        return body["prompt"] if isinstance(body["prompt"], list) else ids_of(body["prompt"])
    ids = []
    for message in [*body["messages"], {"role": "assistant", "content": ""}]:
        ids += [zlib.crc32(b"\xff" + message["role"].encode()), *ids_of(message["content"])]
    return ids


def reference(job, ids=None):
    """The text, finish reason, prompt tokens and completion tokens."""
    weights, body = job[0], json.loads(job[1])
    ids, memory, text = ids or prompt_of(body), np.zeros(LAYERS, "u4"), ""
    prompt, position = len(ids), 0
    for count in range(1, body["max_tokens"] + 1):
        while ids:
            block, ids = np.array(ids[:32], "u4"), ids[32:]
            positions = np.arange(position, position + len(block), dtype="u4")
            x = (tensor(weights, "embed") + positions[:, None]) ^ block[:, None]
            for layer in range(LAYERS):
                x *= tensor(weights, f"layers.{layer}")
                sums = x.sum(1, dtype="u4").cumsum(dtype="u4") + memory[layer]
                memory[layer] = sums[-1]
                x ^= (sums ^ (sums >> 16))[:, None]
            position += len(block)
        d = xxhash.xxh3_64_intdigest(x[-1].tobytes(), body.get("seed", 0) % 2**64)
        token = " " + "".join(SYLLABLES[d >> shift & 63] for shift in (0, 6, 12))
        text, ids = text + token, ids_of(token)
        if stops := [text.index(stop) for stop in body.get("stop", []) if stop in text]:
            return text[: min(stops)], "stop", prompt, count
        if not d >> 32 & 255 and not body.get("ignore_eos"):
            return text, "stop", prompt, count
    return text, "length", prompt, count


def read(pattern):
    files = sorted(folder.rglob(pattern))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def require(holds, rule, *evidence):
    if not holds:
        broken[rule].append(evidence)


def load_of(generation):
    """A repeated `load` that follows a failure has a higher number, and the same plan."""
    return loads[max(each for each in loads if each <= generation)]


def gateway_was_down(seen):
    """From an exit, or from an unrecorded loss of power, until it has had time to start again."""
    port = seen["gateway"].rpartition(":")[2]
    for node in {each["node"] for each in events if each.get("port") == port}:
        # One that is stopping takes no new connections, but must end those that it has.
        kinds = ("start", "exit") if "status" in seen else ("start", "exit", "stop node")
        own = [e for e in events if e["node"] == node and e["what"] in kinds]
        if "status" not in seen and seen["sent"] < own[0]["at"] + STARTING_S:
            return True
        for before, after in itertools.pairwise([*own, {"what": "end", "at": math.inf}]):
            down = before["what"] != "start" or after["what"] == "start"
            if down and before["at"] < seen["end"] + 1 and seen["sent"] < after["at"] + STARTING_S:
                return True
    return False


def judge_exchange(seen):
    brief = {k: v for k, v in seen.items() if k not in ("body", "text", "names", "reference")}
    how, status, error = seen["how"], seen.get("status"), seen.get("error")
    counts[f"{how} {status} {error['code'] if error else ''}"] += 1
    require(how in ("ended", "left", "broken"), "4: hung or unreadable", brief)
    if how == "broken":
        require(gateway_was_down(seen), "4: broken with no gateway's death", brief)
    if how == "ended":
        require(bool(error) != bool(seen.get("done")), "4: neither answer nor error", brief)
        require(status == 200 or status in REFUSALS, "4: unexpected status", brief)
        require(seen["retry"] or status not in (429, 503), "4: no Retry-After", brief)
        require(status != 422 or seen["kind"] == "changed", "4: 422 for the same body", brief)
        require(not (error and seen.get("finish")), "4: a cut answer has a finish reason", brief)
    if any(op["began"] < seen["sent"] < op["end"] for op in changes if op["do"] == "lossless"):
        counts["requests that nothing may fail"] += 1
        code = error["code"] if error else None
        sound = code in (None, "overloaded", "gateway_stopping") or status in (410, 422)
        require(sound and not (status == 200 and (error or how == "broken")), "4: failed", brief)
    if status != 200:
        return
    if not seen["id"]:
        is_early = seen["first"] - seen["sent"] >= EARLY_200_S
        require(is_early and not seen["names"] and not seen.get("done"), "1: no name", brief)
        return
    counts["streams cut after a token"] += how != "left" and not seen.get("done")
    generation, (text, finish, prompt, count) = seen["generation"], seen["reference"]
    require(seen["kind"] != "changed", "4: a key took another body", brief)
    name = [seen["id"], f"generation-{generation}"]
    require(all(each == name for each in seen["names"]), "1: mixed names", brief)
    require(text.startswith(seen["text"]), "1: wrong text", brief)
    if seen.get("done"):
        counts["complete answers"] += 1
        used = seen.get("usage") or defaultdict(int)
        got = seen["text"], seen.get("finish"), used["prompt_tokens"], used["completion_tokens"]
        require(got == seen["reference"], "1: wrong answer", brief, finish, prompt, count)
    began = first_sent.get(seen["key"], seen["sent"])
    for op in changes:
        if op.get("complete") and op["end"] < began:
            require(generation >= op["generation"], "1: older generation", brief)
        if op["do"] == "unload" and op["end"] < seen["sent"] and op["result"]:
            allowed = generation != op["generation"] or op["result"]["unconfirmed_hosts"]
            require(allowed, "3: answered after unload", brief)
    if seen["key"]:
        counts["answers with a key"] += 1
        wanted = seen["key"] if seen["key"].startswith("chatcmpl-") else seen["id"]
        require(id_of.setdefault(seen["key"], wanted) == seen["id"], "4: two answers", brief)


def joins(op):
    """A rollback to weights that run there already keeps their load, if none has replaced it."""
    earlier = [each for each in changes if each["end"] < op["end"] and "weights" in each]
    fields = "generation", "weights", "places"
    return (
        op.get("kind") == "rollback"
        and any(all(each.get(field) == op[field] for field in fields) for each in earlier)
        and not any(
            each.get("complete") and each["generation"] > op["generation"] for each in earlier
        )
    )


def judge_processes():
    last = {}
    for event in events:
        counts[event["what"]] += 1
        require(event["what"] != "exit" or event["killed"], "a node ended by itself", event)
        if event["what"] == "stages":
            places = [tuple(stage[:3]) for stage in event["stages"]]
            require(len(set(places)) == len(places), "3: doubled stage", event)
            for generation, ring, index in places:
                host = load_of(generation)["places"].get(f"{ring} {index}")
                moves = (
                    op for op in changes if op["do"] == "replace" and op["began"] < event["at"]
                )
                allowed = {host, *(op["new"] for op in moves)}
                require(event["node"] in allowed, "3: stage not in the plan", event)
            last[event["node"]] = places
    require(not any(last.values()), "3: stages after the last unload", last)
    saved = [op["generation"] for op in changes if op["do"] == "load" and not joins(op)]
    require(saved == sorted(set(saved)), "3: a generation was reused", saved)
    for op in changes:
        counts[f"operator: {op['do']}"] += 1
        require(op["do"] != "unload" or op["result"], "3: unload failed", op)
        if op["do"] == "settled":
            lists = [e for e in events if e["what"] == "stages" and e["at"] < op["end"]]
            hosts = {e["node"]: e["stages"] for e in lists}
            running = sorted((g, f"{r} {i}", h) for h in hosts for g, r, i, _ in hosts[h])
            places = op.get("amended") or load_of(op["generation"])["places"]
            planned = sorted((op["generation"], *place) for place in places.items())
            require(running == planned, "3: not converged", running, planned)


def judge_directed():
    for op in changes:
        if op["do"] == "expect":
            counts[f"expected: {op['that']}"] += 1
            require(op["held"], op["that"], op)
        if op["do"] == "drained":
            reports = op["before"], op["after"]
            before, after = (ran_on(op["host"], report) for report in reports)
            if all(report and report["complete"] for report in reports):
                counts["drains whose rows were compared"] += 1
                require(before == after, "a drained host ran rows", op["end"], before, after)
            require(not ran_on(op["host"], op["since"]), "a drained host got a request", op)


def ran_on(host, report):
    stages = report["stages"] if report else []
    return sum(each["rows"] + each["repeated_rows"] for each in stages if each["host"] == host)


def since_load(generation, *kinds):
    began = load_of(int(generation))["began"]
    return [each for each in events if each["what"] in kinds and each["at"] > began]


def forgotten(usage, blackout):
    """The losses of a ledger that a generation admits. Only a lost folder stops a catch-up."""
    lost = any(event["what"] in ("lost ledger", "lost folder") for event in events)
    admitted = defaultdict(list)
    for number, report in usage.get("generations", {}).items():
        later = since_load(number, "lost folder")
        counts["complete generations"] += report["complete"]
        require(report["complete"] or later or not lost, "5: a needless gap", number, report)
        judge_gaps(report, blackout)
        causes = [gap["cause"] for gap in report["gap_details"]]
        if later and any(cause.startswith(LOST_STORE) for cause in causes):
            admitted[int(number)] = since_load(number, "lost ledger")
    return admitted


def by_layer(report):
    rows = defaultdict(lambda: [0] * LAYERS)
    for stage in report["stages"]:
        first, last = map(int, stage["layers"].split("-"))
        for layer in range(first, last + 1):
            rows[stage["generation"]][layer] += stage["rows"]
    return rows


def judge_gaps(report, blackout):
    """Each gap needs a loss of its own kind. At the end every host is up, and must report."""
    seen = Counter((event["node"], event["what"]) for event in events)
    for gap in (each["cause"] for each in report["gap_details"]):
        if host := re.match(r"(?:host|gateway) (\S+) lost power or its disk", gap):
            # Only one that lost power or was replaced starts again with no record of an exit.
            lost = blackout or seen[host[1], "start"] > seen[host[1], "exit"] + 1
            lost = lost or seen[host[1], "old folder"] or seen[host[1], "wiped folder"]
        elif "before nodes kept logs" in gap:
            lost = any(what == "upgraded" for _, what in seen)
        elif load := re.match(r"neither the journal nor the ledger knows generation (\d+)", gap):
            lost = since_load(load[1], "lost ledger")
        else:
            lost = gap.startswith(LOST_STORE) and seen["store", "lost ledger"]
        require(lost, "5: a gap with no loss", gap)
    require(report["complete"] != bool(report["gaps"]), "5: gaps and complete disagree")


def judge_bills(usage):
    """What a client got is billed, unless it falls in a gap that may hide tokens."""
    report = usage["requests"]
    billed = {(line["generation"], line["id"]): line for line in report["requests"]}
    sends = Counter(seen["id"] for seen in answered)
    unbounded = [gap for gap in report["gap_details"] if not gap["cause"].startswith("host")]
    for seen in answered:
        began = first_sent.get(seen["key"] or seen["id"], seen["sent"])
        line = billed.get((seen["generation"], seen["id"]), defaultdict(int))
        if any((gap["since"] or 0) <= seen["end"] and began <= gap["until"] for gap in unbounded):
            if seen.get("done"):
                counts["bills in a gap that were checked"] += 1
                prompt, completion = seen["reference"][2:]
                fits = line["prompt_tokens"] <= prompt and line["completion_tokens"] <= completion
                require(fits, "5: a bill in a gap is no lower bound", line, seen)
            continue
        if seen.get("done"):
            counts["bills that were checked"] += 1
            got = [line[each] for each in ("prompt_tokens", "completion_tokens", "tenant")]
            require(got == [*seen["reference"][2:], seen["tenant"]], "5: a wrong bill", line, seen)
            require(line["result"] == "completed", "5: an answer is not billed as one", line)
            if sends[seen["id"]] == 1 and line["attempts"] == 1:
                cached = seen["usage"]["prompt_tokens_details"]["cached_tokens"]
                require(line["cached_tokens"] == cached, "5: wrong cached tokens", line, cached)
        elif seen["how"] != "broken":
            counts["bills of cut answers that were checked"] += 1
            received = seen["text"].count(" ")
            require(line["completion_tokens"] >= received, "5: tokens not billed", line, received)


def judge_charges(usage):
    """Nothing is billed that no client can have got, and a tenant's total is its lines' sum."""
    lines = usage["requests"]["requests"]
    known = {seen["id"] for seen in answered}
    charged = [line for line in lines if line["prompt_tokens"] or line["result"] == "completed"]
    strangers = [line for line in charged if line["id"] not in known]
    # A gateway that dies may take a whole answer along, before its client has seen the id.
    nameless = [seen for seen in record if seen["how"] == "broken" and "status" not in seen]
    require(len(strangers) <= len(nameless), "5: billed, but never answered", *strangers[:3])
    refused = {seen["id"] for seen in record if seen.get("status", 200) != 200} - known
    for line in strangers:
        require(line["id"] not in refused, "5: a refusal is billed", line)
    for total in usage["tenants"]["tenants"]:
        for column in ("prompt_tokens", "cached_tokens", "completion_tokens", "rows"):
            listed = sum(line[column] for line in lines if line["tenant"] == total["tenant"])
            require(total[column] == listed, "5: a tenant's total differs", total, column, listed)


def judge_usage(usage):
    least, most, sends, floor = Counter(), {}, Counter(), Counter()
    owed, inexact, attempts = Counter(), set(), {}
    blackout = float(sys.argv[-1]) if "--blackout" in sys.argv else 0
    admitted = forgotten(usage, blackout)
    for seen in answered:
        _, _, prompt, count = seen["reference"]
        name = seen["generation"], seen["id"]
        # Rows may run ahead of the gateway's match of a stop string.
        count = seen["body"]["max_tokens"] if "stop" in seen["body"] else count
        most[name] = prompt + count - 1
        sends[name] += 1 + (bool(seen["key"]) or "stop" in seen["body"] or not seen.get("done"))
        # A blackout can erase a whole attempt, so that the ledger takes the next for the only one.
        if "stop" in seen["body"] or seen["sent"] < blackout < seen["end"] + 10:
            inexact.add(name)
        # An old copy has all that it had collected, and the hosts keep what ran with no loader.
        losses = admitted[name[0]]
        excused = any(seen["end"] > loss["kept"] and seen["sent"] < loss["down"] for loss in losses)
        if excused:
            inexact.add(name)
        if seen.get("done") and seen.get("usage"):  # With none, it is a wrong answer.
            cached = seen["usage"]["prompt_tokens_details"]["cached_tokens"]
            rows = prompt - cached + seen["reference"][3] - 1
            owed[name] = max(owed[name], rows)
            if excused:
                counts["answers that a lost ledger excuses"] += 1
            elif not blackout - 10 < seen["end"] < blackout or usage["requests"]["complete"]:
                least[name] = max(least[name], rows)
    lines = usage["requests"]["requests"]
    judge_gaps(usage["requests"], blackout)
    counts["usage complete"] = usage["requests"]["complete"]
    for line in lines:
        if (name := (line["generation"], line["id"])) in most:
            counts["requests whose rows were checked"] += 1
            attempts[name] = line["attempts"]
            require(least[name] <= line["rows"] <= most[name], "5: bounds", line, least[name])
            if sends[name] == 1 and "--calm" in sys.argv:
                require(line["rows"] == least[name], "5: not exact", line, least[name])
            counts["requests that a loss left short"] += line["rows"] < owed[name]
            if attempts.get(name) == 1 and least[name] and name not in inexact:
                counts["... exactly"] += 1
                exact = (line["rows"], line["repeated_rows"]) == (least[name], 0)
                require(exact, "5: one attempt, not exact", line, least[name])
            elif sends[name] == 1 and line["rows"] > owed[name] and name not in attempts:
                print("Sound only if an earlier attempt ran rows that were then cached:", line)
    judge_bills(usage)
    judge_charges(usage)
    for (generation, _), rows in least.items():
        floor[generation] += rows
    totals = by_layer(usage["stages"])
    for generation in {*floor, *totals}:
        rows = totals[generation]
        listed = sum(line["rows"] for line in lines if line["generation"] == generation)
        require(floor[generation] <= min(rows), "5: a total lacks rows", generation, rows)
        require(max(rows) == rows[0] == listed, "5: totals differ", generation, rows, listed)
    for completion, report in usage["sample"].items():
        name = int(completion.split("-")[1]), completion
        rows = by_layer(report)[name[0]]
        require(least[name] <= min(rows) <= max(rows) <= most[name], "5: a layer", name, rows)
        if min(rows) < owed[name]:
            counts["short reports of one request"] += 1
            require(not report["complete"], "5: a short report is called complete", name, rows)


if __name__ == "__main__":
    for vector in json.loads(VECTORS.read_text()):
        if vector["layers"] == LAYERS:
            got = reference((vector["weights_seed"], json.dumps(vector)), vector["prompt_ids"])
            assert got[:2] == (vector["text"], vector["finish_reason"])
    folder, broken, counts = Path(sys.argv[1]), defaultdict(list), Counter()
    record, changes, events = read("clients.jsonl"), read("operator.jsonl"), read("node-*.jsonl")
    loads = {op["generation"]: op for op in changes if "weights" in op}
    answered = [seen for seen in record if seen.get("status") == 200 and seen["id"]]
    jobs = [(load_of(s["generation"])["weights"], json.dumps(s["body"])) for s in answered]
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for seen, answer in zip(answered, pool.map(reference, jobs, 20), strict=True):
            seen["reference"] = answer
    first_sent, id_of = {}, {}
    for seen in sorted(record, key=lambda seen: seen["sent"]):
        if seen["key"] or seen.get("id"):
            first_sent.setdefault(seen["key"] or seen["id"], seen["sent"])
    for seen in record:
        judge_exchange(seen)
    judge_processes()
    judge_directed()
    for file in folder.rglob("usage.json"):
        judge_usage(json.loads(file.read_text()))
    print(len(record), "requests", json.dumps(dict(sorted(counts.items()))))
    for rule, cases in broken.items():
        print("BROKEN", rule, len(cases), *(str(case)[:700] for case in cases[:3]), sep="\n  ")
    sys.exit(bool(broken))
