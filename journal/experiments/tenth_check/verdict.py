"""Judges one run's records. Only the stand-in's definition comes from the outside check.

verdict.py FOLDER
"""

import json
import multiprocessing
import sys
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from commands import OUTSIDE

sys.path.append(str(OUTSIDE))
from judge import reference

TOKENS = ("prompt_tokens", "cached_tokens", "completion_tokens")
LATE_REFUSALS = ("generation_retired", "idempotency_key_reused")
UNREAD_TOKENS = 60
"""A few seconds of a stream."""
folder, broken, counts = Path(sys.argv[1]), defaultdict(list), Counter()


def read(pattern):
    files = sorted(folder.rglob(pattern))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def require(holds, rule, *evidence):
    if not holds:
        broken[rule].append(evidence)


def brief(seen):
    short = {k: seen.get(k) for k in ("kind", "tenant", "gateway", "how", "status", "error", "id")}
    times = {k: round(seen[k] - zero, 1) for k in ("sent", "end")}
    return short | times | {"key": seen["key"], "got": got(seen), "stream": seen["body"]["stream"]}


def got(seen):
    return seen["text"].count(" ")


def code(seen):
    return (seen.get("error") or {}).get("code")


def of(kind):
    return [op for op in ops if op["do"] == kind]


def weights(generation):
    loads = {op["generation"]: op["weights"] for op in of("load")}
    return loads[max(each for each in loads if each <= generation)]


def outage(seen, *prefixes):
    """Whether such a node was down or stopping during the request."""
    for name in {e["node"] for e in events if e["node"].startswith(prefixes)}:
        own = [e for e in events if e["node"] == name and e["what"] != "stages"]
        for before, event in pairwise(own):
            ended = event["what"] != "start" or before["what"] != "start"
            since = before["at"] if before["what"] != "start" else event["at"] - 60 * (not ended)
            if since - 1 < seen["end"] and seen["sent"] < event["at"] + 8:
                return True
    return False


def first_token(seen):
    """A time by which it had one. After a long wait, the status may come before any token."""
    return seen["first"] if seen["first"] < seen["sent"] + 35 else seen["end"]


def exchanges():
    first_sent, id_of, text_of = {}, {}, {}
    rolled_back = {
        op["generation"]: min(
            (first_token(s) for s in answered if s["generation"] == op["generation"]), default=1e18
        )
        for op in of("load")
        if op.get("rollback")
    }
    known = {seen[each] for seen in answered for each in ("key", "id")} - {None}
    # The manual says that such a key may be bound, though nothing was answered.
    unsure = (s for s in record if s["how"] == "broken" or code(s) == "store_unavailable")
    known.update(seen["key"] for seen in unsure if seen["key"])
    for seen in record:
        first_sent.setdefault((seen["tenant"], seen["key"] or seen.get("id")), seen["sent"])
    for seen in record:
        how, status, short = seen["how"], seen.get("status"), brief(seen)
        counts[f"{how} {status} {code(seen) or ''}".strip()] += 1
        require(how in ("ended", "left", "broken"), "4: hung or unreadable", short)
        died = how == "broken" and (outage(seen, "g") or was_unplugged(seen, "g"))
        require(how != "broken" or died, "4: broken, and no gateway died", short)
        if how == "ended":
            require(bool(code(seen)) != bool(seen.get("done")), "4: no clear end", short)
            require(status in (200, 410, 422, 429, 503), "4: unexpected status", short)
            require(status != 422 or seen["kind"] == "changed", "4: 422 for the same body", short)
            require(status != 410 or seen["key"] in known, "4: 410 for a new request", short)
            require(not (code(seen) and seen.get("finish")), "4: a cut answer is finished", short)
        if status != 200:
            continue
        text, _, _, _ = seen["reference"]
        name = [seen["id"], f"generation-{seen['generation']}"]
        require(all(each == name for each in seen["names"]), "1: mixed names", short)
        require(text.startswith(seen["text"]), "1: wrong text", short)
        require(text_of.setdefault(seen["id"], text) == text, "4: an id has two answers", short)
        require(seen["kind"] != "changed" or not seen["key"], "4: a key took another body", short)
        if seen.get("done"):
            used = seen["usage"]
            answer = seen["text"], seen["finish"], used["prompt_tokens"], used["completion_tokens"]
            require(answer == seen["reference"], "1: wrong answer", short)
        key = seen["tenant"], seen["key"] or seen["id"]
        for op in of("complete"):
            older = op["end"] < first_sent[key] and seen["generation"] < op["generation"]
            require(not older, "1: older generation", short)
        for generation, since in rolled_back.items():
            late = first_sent[key] > since and seen["generation"] < generation
            require(not late, "1: weights that were rolled back", seen["sent"] - since, short)
        require(id_of.setdefault(key, seen["id"]) == seen["id"], "4: a key has two ids", short)


def windows():
    for op in of("lossless"):
        inside = [s for s in record if s["sent"] < op["end"] and s["end"] > op["began"]]
        gaps = sorted(s["gap"] for s in inside if op["began"] < s.get("gap_end", 0) < op["end"] + 5)
        sent = [s for s in inside if s["sent"] > op["began"]]
        small = [s for s in sent if s["kind"] == "steady"]
        waits = [s.get("first", s["end"]) - s["sent"] for s in small]
        print(
            f"  {op['began'] - zero:4.0f} to {op['end'] - zero:4.0f} s, {op['name']}: {len(sent)}"
            f" sent, {sum(s.get('status') == 429 for s in sent)} got 429, longest gap"
            f" {max(gaps, default=0):.1f} s; small tenant {len(small)} sent,"
            f" {sum(not s.get('done') for s in small)} refused, wait {max(waits, default=0):.1f} s"
        )
        for seen in inside:
            sound = seen.get("status") in (410, 422, 429) or not code(seen)
            sound = sound or (code(seen) == "no_ring" and op.get("may_refuse"))
            if code(seen) == "overloaded" and not got(seen):
                counts["overloads refused after their status"] += not sound
                sound = True
            if seen["kind"] != "new" and code(seen) in LATE_REFUSALS and not got(seen):
                counts["resends refused after their status"] += not sound
                sound = True
            keyless = code(seen) == "store_unavailable" and (
                outage(seen, "l") or was_cut(seen, "pause l", "unplug l", "cut g1 to l", "stall")
            )
            require(sound or keyless, f"4: failed in: {op['name']}", brief(seen))


def was_cut(seen, *faults):
    cuts = [op["end"] for op in of("fault") if op["what"].startswith(faults)]
    return any(seen["sent"] - 30 < at < seen["end"] for at in cuts)


def was_unplugged(seen, prefix):
    """Whether such a node had no link at some time during the request."""
    words = f"unplug {prefix}", f"plug {prefix}"
    times = [op["end"] for op in of("fault") if op["what"].startswith(words)]
    spans = zip(times[::2], times[1::2], strict=True)
    return any(since < seen["end"] and seen["sent"] < until + 1 for since, until in spans)


def processes():
    last = {}
    for event in events:
        require(event["what"] != "exit" or event["killed"], "a node ended by itself", event)
        if event["what"] != "stages":
            continue
        places = [tuple(stage[:3]) for stage in event["stages"]]
        require(len(set(places)) == len(places), "3: doubled stage", event)
        named = {op["host"] for op in of("named") if op["end"] < event["at"]}
        named.update(host for op in of("load") for host in op["places"])
        require(not places or event["node"] in named, "3: a host that nobody named", event)
        if all(event["at"] < op["end"] for op in of("settled")):
            last[event["node"]] = event["stages"]
    for op in of("settled"):
        gone = {each["host"] for each in of("destroyed")}
        seen = sorted((*stage, host) for host in last.keys() - gone for stage in last[host])
        keys = ("generation", "ring", "index", "pid", "host")
        said = sorted(tuple(stage[k] for k in keys) for stage in op["status"]["stages"])
        require(seen == said and len(seen) == 12, "3: not converged", seen, said)
        final = {e["node"]: e["stages"] for e in events if e["what"] == "stages"}
        require(not any(final[h] for h in final.keys() - gone), "3: stages after unload", final)
    for op in of("expect"):
        require(op["held"], op["that"], round(op["end"] - zero), op["evidence"])
    require(of("unloaded"), "the run did not end")
    for log in folder.rglob("*.log"):
        lines = [
            line for line in log.read_text(errors="replace").splitlines() if "Traceback" in line
        ]
        require(
            not lines, "a traceback", log.name, len(lines), *[line[-900:] for line in lines[:1]]
        )


def is_in_gap(seen, report):
    gaps = (gap for gap in report["gap_details"] if gap["cause"].startswith("gateway"))
    return any(gap["since"] - 1 < seen["end"] and seen["sent"] < gap["until"] for gap in gaps)


def bills(final):
    report = final["request"]
    lines = {(line["generation"], line["id"]): line for line in report["requests"]}
    require(len(lines) == len(report["requests"]), "5: two lines for one id")
    print("  usage complete:", report["complete"], *report["gaps"])
    require(
        report["complete"] or of("may lack") or of("upgraded"),
        "5: a gap with no lost host",
        report["gaps"],
    )
    upgraded = max((op["end"] for op in of("upgraded")), default=0)
    by_id = defaultdict(list)
    for seen in answered:
        by_id[seen["id"]].append(seen)
    resent = {op["id"] for op in of("resent")}
    for name, tries in by_id.items():
        first, line = tries[0], lines.get((tries[0]["generation"], name))
        if first["sent"] < upgraded and not line:
            counts["old answers with no line"] += 1
            require(not report["complete"], "5: lost tokens under complete", brief(first))
            continue
        # A report that says so may lack what a gateway had not written when it lost its log.
        if any(seen["how"] == "broken" and is_in_gap(seen, report) for seen in tries):
            counts["answers in a gateway's gap"] += 1
            most = max(map(got, tries)) + UNREAD_TOKENS
            streamed = all(seen["body"]["stream"] and not seen.get("done") for seen in tries)
            over = line and streamed and line["completion_tokens"] > most
            require(not over, "5: billed far more than was sent", line, brief(first))
            continue
        require(line, "5: an answer has no line", brief(first))
        if not line:
            continue
        _, _, prompt, count = first["reference"]
        stop = "stop" in first["body"]
        most = prompt + (first["body"]["max_tokens"] if stop else count) - 1
        evidence = line, [brief(each) for each in tries]
        require(line["tenant"] == first["tenant"], "5: another tenant's bill", *evidence)
        require(line["rows"] <= most, "5: too many rows", most, *evidence)
        if whole := [seen for seen in tries if seen.get("done")]:
            cached = [s["usage"]["prompt_tokens_details"]["cached_tokens"] for s in whole]
            least = prompt - min(cached) + count - 1
            counts["bills checked"] += 1
            counts["answers with repeated rows"] += line["repeated_rows"] > 0 and len(tries) == 1
            require(line["rows"] >= least, "5: too few rows", least, *evidence)
            if len(tries) == 1 and line.get("attempts") == 1 and not stop:
                counts["rows checked exactly"] += 1
                exact = (line["rows"], line["repeated_rows"]) == (least, 0)
                require(exact, "5: one attempt, not exact", least, *evidence)
            billed = line["result"], line["prompt_tokens"], line["completion_tokens"]
            right = billed == ("completed", prompt, count)
            require(right, "5: a wrong bill", prompt, count, *evidence)
            if len(tries) == 1 and not first["key"] and name not in resent:
                require(line["cached_tokens"] in cached, "5: cached tokens", cached, *evidence)
        else:
            counts["bills of cut or left answers checked"] += 1
            enough = max(map(got, tries)) <= line["completion_tokens"] <= most - prompt + 1
            require(enough and line["prompt_tokens"] == prompt, "5: a part's bill", *evidence)
            # A gateway that wakes passes a whole backlog on, before the client can leave.
            prompt_reads = (s["body"]["stream"] and not was_cut(s, "pause g") for s in tries)
            if all(prompt_reads) and name not in resent:
                extra = line["completion_tokens"] - max(map(got, tries))
                counts["most tokens billed and not read"] = max(
                    extra, counts["most tokens billed and not read"]
                )
                require(extra <= UNREAD_TOKENS, "5: billed far more than was sent", *evidence)
            if all(code(seen) for seen in tries) and name not in resent:
                require(line["result"] == "failed", "5: an error is not failed", *evidence)
    unheard = sum(seen["how"] == "broken" and not seen.get("status") for seen in record)
    strangers = [
        line
        for (_, name), line in lines.items()
        if name not in by_id and name not in resent
        if datetime.fromisoformat(line["began"]).timestamp() > upgraded
        if any(line[each] for each in TOKENS) or line["result"] == "completed"
    ]
    counts["bills that no client saw"] = len(strangers)
    require(len(strangers) <= unheard, "5: billed, and never answered", unheard, *strangers[:4])
    for total in final["tenant"]["tenants"]:
        own = [line for line in lines.values() if line["tenant"] == total["tenant"]]
        for column in (*TOKENS, "rows", "repeated_rows"):
            require(total[column] == sum(each[column] for each in own), "5: sum", column, total)
        for result in "completed", "cancelled", "failed":
            number = sum(each["result"] == result for each in own)
            require(total[result] == number, "5: results", result, number, total)
    layers = defaultdict(Counter)
    for stage in final["stage"]["stages"]:
        layers[stage["generation"]][stage["layers"]] += stage["rows"]
    for generation, rows in layers.items():
        listed = sum(line["rows"] for line in lines.values() if line["generation"] == generation)
        require(rows["0-0"] == listed == max(rows.values()), "5: layers", generation, listed, rows)
        owed = 0
        for tries in by_id.values():
            if tries[0]["generation"] == generation and tries[0].get("done"):
                used = tries[0]["usage"]
                owed += used["total_tokens"] - used["prompt_tokens_details"]["cached_tokens"] - 1
        require(len(rows) == 12 and min(rows.values()) >= owed, "5: a layer lacks rows", owed, rows)


def nothing_shown_is_lost(reports):
    for index, (name, earlier) in enumerate(reports):
        for later_name, later in reports[index + 1 :]:
            if later_name != "usage-final" and not later["request"].get("complete"):
                continue
            now = {line["id"]: line for line in later["request"]["requests"]}
            for line in earlier["request"].get("requests", []):
                if line["result"] == "completed":
                    counts["lines compared with a later report"] += 1
                    then = now.get(line["id"], {})
                    same = all(then.get(k) == line[k] for k in ("tenant", "result", *TOKENS[::2]))
                    kept = same and then["rows"] >= line["rows"]
                    require(kept, "5: a report lost what was shown", name, later_name, line, then)


if __name__ == "__main__":
    record = sorted(read("clients*.jsonl"), key=lambda seen: seen["sent"])
    ops, events = read("operator.jsonl"), read("node-*.jsonl")
    for seen in record:
        if seen.get("status") == 200 and not seen["names"]:  # Its status came before any token.
            seen["status"] = 503 if seen["how"] != "broken" else None
        elif seen.get("status") == 200 and not seen["generation"]:
            seen["id"], fingerprint = seen["names"][0]
            seen["generation"] = int(fingerprint.rpartition("-")[2])
    zero = min(op["end"] for op in ops)
    answered = [seen for seen in record if seen.get("status") == 200]
    jobs = [(weights(seen["generation"]), json.dumps(seen["body"])) for seen in answered]
    with multiprocessing.Pool(6) as pool:
        for seen, answer in zip(answered, pool.map(reference, jobs, 20), strict=True):
            seen["reference"] = answer
    print(folder, "began at", zero)
    exchanges()
    windows()
    processes()
    usages = {file.stem: json.loads(file.read_text()) for file in folder.rglob("usage-*.json")}
    if "usage-final" in usages:
        bills(usages["usage-final"])
    nothing_shown_is_lost(sorted(usages.items(), key=lambda item: item[1]["began"]))
    for op in of("exports"):
        counts.update({f"exports {k}": op[k] for k in ("compared", "incomplete")})
    print(" ", len(record), "requests", json.dumps(dict(sorted(counts.items()))))
    for rule, cases in broken.items():
        print("BROKEN", rule, len(cases), *(str(case)[:900] for case in cases[:2]), sep="\n    ")
    sys.exit(bool(broken))
