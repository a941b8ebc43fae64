"""The rules for what operators were told, and for what ran: promises 2 and 3."""

import re
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

STALE_S = 10
SICK_S = 60
"""A host may give way for this long after a fault of its own."""
SOUND_HOST = "a sound host gave way"
OVER = ("retired", "failed")
MEASURED = {"latency_missed", "requests_refused", "streams_cut", "link_slow"}
"""These tell of the last few seconds. The run expects them to pass once its clients have ended."""


def _plan(r, command):
    path = next(word for word in command["words"] if word.endswith(".toml"))
    return tomllib.loads((r.folder / Path(path).name).read_text())


def _changes(r):
    """The commands that were given a plan."""
    return [c for c in r.commands if any(word.endswith(".toml") for word in c["words"])]


def commands(r):
    for command in r.commands:
        kind, status = command.get("kind"), command["status"]
        if command.get("model"):
            r.counts[f"{kind}: exit {status}"] += 1
            r.require(status != 124 or kind in ("try", "attempt"), "a command did not end", command)
        r.require("Traceback" not in command["said"], "a command crashed", command)
        r.require(kind != "fail" or status, "a ghost served", command)
        r.require(kind != "unload" or not status, "3: unload failed", command)
        r.require(kind != "last" or not status, "3: no convergence", command)
        r.counts["unloads with no copy"] += command["result"].get("has_copy") is False
    for event in r.noted("expect"):
        r.counts[f"expected: {event['that']}"] += 1
        r.require(event["held"], f"not so: {event['that']}", event)


def numbers(r):
    """Whatever was said of a generation, by any command, stays true."""
    final = {row["generation"]: row for row in r.last("history")["loads"]}
    saved = [c for c in r.commands if "weights" in c and c["result"].get("generation")]
    for command in saved:
        row = final.get(command["result"]["generation"], {"model": ""})
        same = row["model"].endswith(f"{command['model']}{command['weights']}")
        r.require(same or r.is_given_up(command["at"]), "3: a saved load is lost", command, row)
    new = [c for c in saved if c["kind"] != "rollback to"]
    for command in new:
        own = command["result"]["generation"]
        earlier = [c["result"]["generation"] for c in new if c["at"] < command["began"]]
        twins = [c for c in new if c["result"]["generation"] == own]
        is_new = own > max(earlier, default=0) and len(twins) == 1
        r.require(is_new, "3: a generation was reused", command)
    for command in r.ran("history"):
        for row in command["result"]["loads"]:
            same = final.get(row["generation"], {}).get("model") == row["model"]
            r.require(same or r.is_given_up(command["at"]), "3: the history changed", row)


def unloads(r):
    """One with no copy may be undone only with the loader's disk."""
    lost = [e["at"] for e in r.noted("lost disk") if e["node"].startswith(("l", "db"))]
    for unload in r.did("unload"):
        generation, has_copy = int(unload["words"][1]), unload["result"].get("has_copy", True)
        end = min([at for at in lost if at > unload["at"] and not has_copy], default=float("inf"))
        for command in r.ran("status") + r.ran("history"):
            if unload["at"] < command["began"] < end and not r.is_given_up(unload["at"]):
                rows = [x for x in command["result"]["loads"] if x["generation"] == generation]
                is_over = all(row["state"] in OVER for row in rows)
                r.require(is_over, "3: an unload was undone", command["at"], rows, unload)


def saved_loads(r):
    """Each must serve, whether or not a command waited, unless an operator ended it first.

    No fault lasts as long as a load may take, so only a plan with a ghost for a host may fail.
    """
    rows = [row for command in r.commands for row in command["result"].get("loads", [])]
    failures = {row["generation"]: row["outcome"] for row in rows if row["state"] == "failed"}
    served = {row["generation"] for row in rows if row["complete"] or row["state"] == "serving"}
    served |= {call["generation"] for call in r.answered}
    aborted = {c["result"].get("generation") for c in r.commands if c["words"][0] == "abort"}
    ghosts = {c["result"].get("generation") for c in r.commands if c.get("kind") == "fail"}
    newest = {row["name"]: generation for generation, row in sorted(r.loads.items())}
    for generation, row in r.loads.items():
        if why := failures.get(generation):
            r.require(
                "ghost" in why or generation in ghosts, "3: a saved load failed", generation, why
            )
        else:
            was_ended = generation in aborted or generation < newest[row["name"]]
            r.require(generation in served or was_ended, "3: a saved load never served", row)


def problems(r):
    """The models share their hosts, so one's standby may be running the other's stages.

    A host that gave way during the last loads is no standby yet, for `spare_after_s`.
    """
    status = r.did("calm")[-1]["result"]
    busy = {stage["host"] for stage in status["stages"]}
    for move in [e for e in r.last("history").get("events", []) if e["action"] == "move"]:
        if any(command["began"] < move["at"] for command in r.did("last")):
            for host in re.findall(r"from (\S+) to", move["detail"]):
                busy.add(host)
                r.require(r.met(move["at"] - SICK_S, move["at"], host), SOUND_HOST, move)
    plans = [_plan(r, command) for command in _changes(r) if command["kind"] == "last"]
    lists = [ring["standby"] for plan in plans for ring in plan["rings"] if ring["standby"]]
    kinds = Counter(each["kind"] for each in status["problems"] if each["kind"] not in MEASURED)
    expected = Counter(no_standby=sum(map(busy.issuperset, lists)))
    # After a recovery, unknown keys are refused for a day.
    lasting = Counter(["keys_awaited", "requests_refused"] * r.is_recovered())
    lasting["no_gateway"] = not r.calls
    r.require(kinds <= expected + lasting, "a problem stays", status["problems"])
    left = [
        each
        for each in r.last("status")["problems"]
        if each["kind"] not in {"nothing_loaded", *+lasting}
    ]
    r.require(not left, "a problem stays", left)


def nodes(r):
    for fault in r.faults:
        roles = "+".join(sorted({name.rstrip("0123456789") for name in fault["nodes"]}))
        r.counts[f"fault: {fault['how']} {roles}"] += 1
    for event in r.noted("ended by itself"):
        r.counts[f"{event['role']} ended by itself"] += 1
        is_full = r.met(event["at"], event["at"], event["node"], hows=["full"])
        r.require(event["role"] == "postgres" and is_full, "a node crashed", event)
    for log in [*r.folder.glob("[eghl]*.txt"), *r.folder.glob("c/[agl]*/node.log")]:
        text = log.read_text()
        r.require("Traceback" not in text, "a traceback", log)
        for line in [line for line in text.splitlines() if "halted" in line]:
            r.require(r.is_recovered(), "the store halted", log, line)


def placement(r):
    """A generation that no command's plan made, such as a rollback's, may use any plan's hosts."""
    named, made = defaultdict(set), set()
    for command in _changes(r):
        generation = str(command["result"].get("generation"))
        made |= {generation} if "weights" in command else set()
        for ring in _plan(r, command)["rings"]:
            # A host that gave way to a standby becomes one.
            spares = ring["standby"] and [*ring["standby"], *(s["host"] for s in ring["stages"])]
            for index, stage in enumerate(ring["stages"]):
                for key in (generation, None):
                    named[key, ring["name"], str(index)] |= {stage["host"], *spares}
    replacements = [c for c in r.commands if c.get("kind") == "replace"]
    for event in r.noted("stages"):
        places = [tuple(stage[:4]) for stage in event["stages"]]
        r.require(len(set(places)) == len(places), "3: a doubled stage", event)
        moved = {c["words"][3] for c in replacements if c["began"] < event["at"]}
        for generation, ring, index, host in places:
            allowed = named[generation if generation in made else None, ring, index] | moved
            r.require(host in allowed, "3: a host not named", event["at"], generation, ring, host)
    for event in r.noted("settled"):
        running, keys = [s[:4] for s in event["stages"]], ("generation", "ring", "index", "host")
        shown = sorted([str(each[key]) for key in keys] for each in event["status"]["stages"])
        rings = defaultdict(list)
        for _, ring, _, host in sorted(running, key=lambda stage: int(stage[2])):
            rings[ring].append(host)
        same = running == shown and event["planned"] in (None, rings)
        r.require(same, "3: not converged", event["at"], running, shown)


def stale_stages(r):
    for woke in r.noted("woke"):
        lists = [e for e in r.noted("stages") if e["at"] > woke["at"] - 1]
        clean = [e["at"] for e in lists if all(s[0] != woke["generation"] for s in e["stages"])]
        seconds = min(clean, default=float("inf")) - woke["at"]
        r.counts[f"stale stages gone after {seconds:.1f} s"] += 1
        r.require(seconds < STALE_S, "2: a stale stage lives", woke)


def memory(r):
    for fault in [each for each in r.faults if each["how"] == "slow"]:
        sizes = [e["bytes"] for e in r.noted("memory") if fault["began"] < e["at"] < fault["at"]]
        before, after = max(sizes[:-10]), max(sizes[-10:])
        r.counts[f"MB in a slow stage's two minutes: {before >> 20}, {after >> 20}"] += 1
        r.require(after < 1.1 * before, "4: memory grows", before, after)


def drains(r):
    def rows(host, report):
        own = [each for each in report.get("stages", []) if each["host"] == host]
        return sum(each["rows"] + each["repeated_rows"] for each in own)

    for event in r.noted("drained"):
        host, reports = event["host"], (event["before"], event["after"])
        if all(report.get("complete") for report in reports):
            r.counts["drains whose rows were compared"] += 1
            before, after = (rows(host, report) for report in reports)
            r.require(before == after, "a drained host ran rows", event["at"], before, after)
        r.require(not rows(host, event["since"]), "a drained host got a request", event)


def coverage(r):
    """What `status` showed of the features that a client cannot see."""
    fetched = Counter()
    for status in [c["result"] for c in r.commands if c["words"] == ["status"]]:
        for ring in status.get("rings", []):
            r.counts["sightings of a lent cache"] += bool(ring["cache_lent"])
            rows = (ring["host_cache"] or {}).get("fetched_rows", 0)
            fetched |= Counter({ring["generation"]: rows})
        for device in [each for node in status.get("nodes", []) for each in node["devices"]]:
            used = device["weight_bytes"] + device["cache_bytes"]
            r.require(used <= (device["budget_bytes"] or used), "a device overfull", device)
    r.counts["rows from the host tier"] = fetched.total()
    r.counts.update(f"history: {each['action']}" for each in r.last("history")["events"])
