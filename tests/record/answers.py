"""The rules for what clients got: promises 1 and 4."""

from tests.record.operators import SHORT_DRAIN_S

COMPLETING = ("load", "attempt", "swap", "promote", "rollback", "rollback to", "last")
EARLY_200_S = 40
"""A stream that has waited so long gets its 200, which may lack the id and the generation."""
LOG_LAG_S = 2


def answers(r):
    for call in r.answered:
        want, name, body = call["reference"], [call["id"], call["generation"]], call["body"]
        r.check(all(each == name for each in call["names"]), "1: mixed", call)
        r.check(r.loads.get(name[1], {}).get("name") == body["model"], "1: other model", call)
        for field in ("texts", "scores", "finishes"):
            same = all(want[field].get(i, ())[: len(v)] == v for i, v in call[field].items())
            r.check(same, f"1: wrong {field}", call)
        marks = call["marks"]
        once = list(range(len(marks)) if call["api"] == "responses" else dict.fromkeys(marks))
        r.check(marks == once, "4: an event repeated or skipped", call)
        if not call["done"]:
            is_over = call["code"] and len(want["texts"]) == 1 and call["finishes"]["0"]
            # A client may itself leave between the finish reason and the final event.
            left = [leg for leg in call["legs"] if leg["how"] == "left"]
            is_over = is_over and not any(leg["finishes"].get("0") for leg in left)
            r.check(not is_over, "4: a cut answer has a finish reason", call)
            continue
        stock = call["legs"][0]["gateway"] == "stock"
        facts = {"all": 1, call["api"]: 1, body["model"]: 1, "stock": stock}
        facts |= {"resumed": len(call["legs"]) > 1, "choices": len(want["texts"]) > 1}
        facts["lost gateway"] = any(leg["how"] in ("broken", "silent") for leg in call["legs"])
        facts |= {"echo": body.get("echo"), "long": want["usage"][0][0] > 4000}
        r.counts.update(f"whole: {fact}" for fact, holds in facts.items() if holds)
        same = all(call[field] == want[field] for field in ("texts", "scores", "finishes"))
        same &= call["summary"] in (None, want["texts"]["0"])
        r.check(same, "4: a cut answer looks whole", call)
        used = [each[:2] for each in call["usage"]]
        r.check(used == [want["usage"][0][:2]], "5: an answer's usage", call, used)
        for n, theirs in enumerate(call.get("theirs", [])):
            r.counts["prompts scored by transformers"] += 1
            ours = call["scores"][str(n * body["n"])][1:]
            worst = max((abs(a - b) for a, b in zip(ours, theirs, strict=False)), default=0)
            r.check(worst < 0.002, "1: not as transformers", call, worst)


def generations(r):
    first_sent, id_of, scorers = {}, {}, r.noted("keys")[-1]["scorers"]
    hidden = {c["result"]["generation"] for c in r.did("hidden")}
    complete, ended = r.did(*COMPLETING), r.did("abort", "unload")
    if not r.noted("run")[0]["lossless"]:  # A host out of reach may serve on, if it is named.
        ended = [c for c in ended if not c["result"].get("unconfirmed_hosts")]
    for call in r.calls:
        began = first_sent.setdefault(call["key"] or call["id"], call["sent"])
        if not (generation := call["generation"]):
            continue
        r.check(call["kind"] not in ("stolen", "changed"), "4: another's stream", call)
        r.check(call["pin"] in (None, generation), "1: not the named generation", call)
        r.check(call["pin"] or generation not in hidden, "1: a hidden canary", call)
        if scorers and generation in hidden:
            r.check(call["tenant"] in scorers, "1: a hidden canary answered a plain key", call)
        r.counts["answers of hidden canaries"] += generation in hidden
        done = [c for c in complete if c["model"] == call["body"]["model"] and c["at"] < began]
        floor = max((c["result"]["generation"] for c in done), default=0)
        r.check(generation >= floor, "1: older generation", call, floor)
        gone = [c["result"]["generation"] for c in ended if c["at"] < began]
        r.check(generation not in gone, "1: an ended generation", call)
        if key := call["key"]:
            wanted = id_of.setdefault(key, call["id"] if key.startswith("key-") else key)
            r.check(wanted == call["id"], "4: two answers", call)


def _during(r, call, *kinds):
    """The changes of the call's model that were under way with it."""
    own = [c for c in r.commands if c.get("model") == call["body"]["model"] and c["kind"] in kinds]
    return {c["kind"] for c in own if c["began"] < call["end"] and call["sent"] < c["at"]}


def _is_unloaded(r, call):
    """Whether the call came between an unload of its model and the next complete load."""
    model = call["body"]["model"]
    ends = [c["at"] for c in r.did(*COMPLETING) if c["model"] == model and c["at"] < call["sent"]]
    own = [
        c for c in r.commands if c.get("model") == model and c["words"][0] in ("unload", "recover")
    ]
    return any(max(ends, default=0) < c["began"] < call["end"] for c in own)


def _may_fail(r, call):
    """A fault of the control plane alone may cost no request but one with a key."""
    if r.noted("run")[0]["lossless"]:
        return False
    is_struck = r.met(call["sent"], call["end"], "h", "gw")
    return is_struck or _during(r, call, "swap") or _is_unloaded(r, call)


def is_past_drain(r, call):
    """`drain_s` counts from the drain's start, so it may cut a resend that began later."""
    if not (logged_at := r.draining_at.get(call["generation"])):
        return False
    return call["end"] - min(logged_at - LOG_LAG_S, call["sent"]) >= SHORT_DRAIN_S


def _lost_its_race(r, call):
    """Its twin took the stream over, and a drain refuses a resumption that would outlast it."""
    was_taken = any(leg.get("error", {}).get("code") == "stream_resumed" for leg in call["legs"])
    is_draining = r.draining_at.get(call["generation"], float("inf")) - LOG_LAG_S < call["end"]
    return call["status"] == 410 and was_taken and is_draining and _is_raced(r, call)


def _is_excused(r, call):
    """Whether the manual lets this answer, which had begun, end unfinished."""
    resent = r.met(call["sent"], call["end"], "gw")
    if call["how"] == "left" or _may_fail(r, call):
        return True
    if call["code"] != "generation_retired":
        return not call["body"]["stream"] and resent
    if call["body"]["model"] == "second" and (is_past_drain(r, call) or _lost_its_race(r, call)):
        return True
    kinds = _during(r, call, "unload", "rollback", "rollback to")
    has_left = any(leg["how"] == "left" for leg in call["legs"])
    return "unload" in kinds or (kinds and resent) or (call["status"] == 410 and has_left)


def _is_raced(r, call):
    """Whether another sending of its key was under way with it, and got the answer."""
    twins = [each for each in r.answered if call["key"] and each["key"] == call["key"]]
    return any(each["sent"] < call["end"] and call["sent"] < each["end"] for each in twins)


def _refusals(r, call):
    allowed = {429, *[404, 410, 503] * bool(call["pin"])}
    if call["pin"] and call["tenant"] not in r.noted("keys")[-1]["scorers"]:
        held = [c["result"].get("generation") for c in r.commands if c.get("kind") == "hidden"]
        allowed |= {403} if call["pin"] in held else set()
    if call["kind"] in ("stolen", "changed"):
        allowed |= {410, 422}
    elif call["code"] == "stream_resumed" and _is_raced(r, call):
        allowed |= {409}
    if call["kind"] in ("resend", "last"):
        allowed |= {410}
    if _may_fail(r, call):
        allowed |= {503, *[410] * bool(call["key"]), *[404] * _is_unloaded(r, call)}
    is_struck = r.met(call["sent"], call["end"], *[""] if call["key"] else ["h", "gw"])
    if is_struck or call["code"] == "gateway_full" or r.is_recovered():
        allowed |= {503}
    return allowed


def endings(r):
    for call in r.calls:
        status = call["status"]
        r.counts[f"{call['kind']}: {call['how']} {status} {call['code'] or ''}"] += 1
        for leg in call["legs"]:
            lost = leg["how"] in ("broken", "silent") and r.met(leg["sent"], leg["end"], "gw")
            told = leg["how"] == "left" or leg.get("done") or "error" in leg
            r.check(told or lost, "4: no answer or refusal", call)
            r.check(leg.get("status") not in (429, 503) or leg["retry"], "4: no retry", call)
            if leg.get("status") == 200 and not leg["names"] and leg["gateway"] != "stock":
                is_early = leg["first"] - leg["sent"] >= EARLY_200_S and not leg.get("done")
                r.check(is_early, "1: no name", call)
        if status == 200 or call["id"]:
            r.check(call["done"] or _is_excused(r, call), "4: a lost stream", call)
        elif status:
            r.check(status in _refusals(r, call), "4: a refusal with no cause", call)
        if call["kind"] == "last" and not r.is_recovered():
            r.check(call["done"] or status == 410, "4: a key is lost", call)
