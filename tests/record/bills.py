"""The rules for bills: promise 5."""

import re
from collections import Counter, defaultdict
from datetime import datetime

from tests.record import stand_in

COLUMNS = ("prompt_tokens", "cached_tokens", "completion_tokens", "rows", "repeated_rows")
LOST_STORE = "the store was lost or restored"
WRITTEN_OFF = "has had its gap accepted"
"""Such a gap follows a loss. It excuses nothing here, since a lost node does no more work."""


def _lines(r):
    report = r.last("usage", "--by", "request")
    return {(line["generation"], line["id"]): line for line in report["requests"]}


def _moment(text):
    return text if isinstance(text, int | float) else datetime.fromisoformat(text).timestamp()


def gaps_over(r, calls, report=None):
    """Whose gaps may hide a part of these sendings of one request. By default, at the end."""
    return {
        " ".join(gap["cause"].split()[:2])
        for gap in (report["gap_details"] if report else r.gaps)
        if WRITTEN_OFF not in gap["cause"]
        for call in calls
        if _moment(gap["since"] or 0) <= call["end"] and call["sent"] <= _moment(gap["until"])
    }


def _lost_nodes(r):
    lost = {event["node"] for event in r.noted("lost disk")}
    return lost | {name for f in r.faults if f["how"] in ("power", "full") for name in f["nodes"]}


def _hosts_seen(r):
    """By generation, the hosts on which its stages' processes were seen."""
    seen = defaultdict(set)
    for generation, _, _, host, *_ in (s for event in r.noted("stages") for s in event["stages"]):
        seen[int(generation)].add(host)
    return seen


def gaps(r):
    """Each needs a loss of its own kind. At the end every node is up, and must report."""
    report = r.last("usage", "--by", "request")
    r.require(report["complete"], "5: a gap stays", report["gaps"])
    r.gaps = report["gap_details"]
    lost = _lost_nodes(r)
    for gap in r.gaps:
        node = re.match(
            rf"(?:host|gateway) (\S+) .*(lost power or its disk|{WRITTEN_OFF})", gap["cause"]
        )
        is_due = (
            node[1] in lost if node else gap["cause"].startswith(LOST_STORE) and r.is_recovered()
        )
        r.require(is_due, "5: a gap with no loss", gap)
    for report in [command["result"] for command in r.ran("usage")]:
        is_clear = report.get("complete") != bool(report.get("gaps"))
        r.require(is_clear, "5: gaps and complete disagree", report.get("gaps"))


def _bill(r, line, own):
    """Returns the fewest rows that each stage must show."""
    call, body = own[0], stand_in.plain(own[0]["body"])
    prompt, count, *_ = call["reference"]["usage"][0]
    choices, lost = len(call["reference"]["texts"]), gaps_over(r, own)
    # Only a gateway knows what it sent. Rows are known to each host that they passed.
    may_lack_tokens = any(not each.startswith("host") for each in lost)
    seen = r.hosts_seen[call["generation"]]
    hosts = r.hosts[call["generation"]] or {f"host {name}" for name in seen}
    may_lack_rows = "the store" in lost or (lost and len(lost & hosts) >= min(2, len(hosts)))
    got = max(sum(text.count(" ") for text in each["texts"].values()) for each in own)
    got *= body["model"] != "experts" and not body.get("echo") and not may_lack_tokens
    fits = got <= line["completion_tokens"] <= count and line["prompt_tokens"] <= prompt
    r.check(fits, "5: bill", call, line, got, count)
    if line["prompt_tokens"] or not may_lack_tokens:
        owner = line["tenant"], line["model"]
        r.check(owner == (call["tenant"], body["model"]), "5: another's bill", call, line)
    ahead = body["max_tokens"] * choices if body["stop"] else count
    unread = choices if body["max_tokens"] else len(body["prompts"])
    r.check(line["rows"] <= prompt + ahead - unread, "5: too many rows", call, line)
    if call["kind"] == "copied" and line["attempts"] == 1:
        r.check(not line["cached_tokens"], "another tenant's cache", call, line)
    r.counts["bills in a gap"] += bool(lost)
    if not (done := [each for each in own if each["done"] and each["usage"]]):
        return 0
    if not may_lack_tokens:
        r.counts["bills that were checked"] += 1
        billed = line["prompt_tokens"], line["completion_tokens"], line["result"]
        r.check(billed == (prompt, count, "completed"), "5: a wrong bill", call, line, count)
    if may_lack_rows:
        return 0
    cached = [each["usage"][-1][2] for each in done]
    is_resent = len(own) > 1 or call["key"] or len(call["legs"]) > 1 or line["attempts"] > choices
    r.check(None not in cached or is_resent, "5: no cached count", call)
    # With its gateway's log, a request may lose its name. Its rows are still owed at each stage.
    is_nameless = may_lack_tokens and "id" not in line
    untold = prompt if is_nameless else line["cached_tokens"]
    cached = [untold if count is None else count for count in cached]
    rows = prompt - min(cached) + count - unread
    r.check(line["rows"] >= rows or is_nameless, "5: too few rows", call, line, rows)
    if line["attempts"] == choices and not body["stop"] and not may_lack_tokens:
        r.counts["rows that were checked exactly"] += 1
        exact = (line["rows"], line["cached_tokens"]) == (rows, cached[0])
        exact &= choices > 1 or not line["repeated_rows"]
        r.check(exact, "5: one attempt, not exact", call, line, rows)
    return rows


def _by_layer(report):
    rows = defaultdict(Counter)
    for stage in report["stages"]:
        first, last = (stage["layers"].split("-") * 2)[:2]
        for layer in range(int(first), int(last) + 1):
            rows[stage["generation"]][layer] += stage["rows"]
    return rows


def _stages(r, report, least, first):
    """No layer has fewer rows than the whole answers need, or more than the first."""
    for generation, rows in _by_layer(report).items():
        span = least[generation], first[generation]
        fits = span[0] <= min(rows.values()) and max(rows.values()) == rows[0] == span[1]
        r.require(fits, "5: a stage's rows", generation, rows, span)


def requests(r):
    lines, sends, least, first = _lines(r), defaultdict(list), Counter(), Counter()
    stages = r.last("usage", "--by", "stage")
    r.hosts, r.hosts_seen = defaultdict(set), _hosts_seen(r)
    for stage in stages["stages"]:
        r.hosts[stage["generation"]].add(f"host {stage['host']}")
    for call in r.answered:
        sends[call["generation"], call["id"]].append(call)
    owed = {name: _bill(r, lines.get(name, defaultdict(int)), own) for name, own in sends.items()}
    for name, rows in owed.items():
        least[name[0]] += rows
    for name, line in lines.items():
        first[name[0]] += line["rows"]
        r.require(0 <= line["cached_tokens"] <= line["prompt_tokens"], "5: too much cached", line)
    _stages(r, stages, least, first)
    for sample in r.did("sample"):
        for name in [name for name in lines if name[1] == sample["words"][2]]:
            own = ({name[0]: rows} for rows in (owed.get(name, 0), lines[name]["rows"]))
            _stages(r, sample["result"], *own)
    for stage in stages["stages"]:
        r.counts["warming rows"] += stage["warming_rows"] * (stage["index"] == 0)
        r.counts["repeated rows"] += stage["repeated_rows"] * (stage["index"] == 0)


def strangers(r):
    """A gateway that dies may take a whole answer along, before its client has seen the id."""
    known = {(call["generation"], call["id"]) for call in r.answered}
    charged = [v for k, v in _lines(r).items() if k not in known]
    charged = [line for line in charged if line["prompt_tokens"] or line["result"] == "completed"]
    # The transport may have sent any request twice that it had not yet seen an event of.
    unseen = [c for c in r.calls if not c["status"] or c["legs"][0]["gateway"] == "stock"]
    unseen = [c for c in unseen if r.met(c["sent"], c["end"], "gw")]
    r.counts["bills for answers that a broken connection lost"] = len(charged)
    for line in charged:
        began = _moment(line["began"])
        near = any(c["tenant"] == line["tenant"] and -2 < began - c["sent"] < 25 for c in unseen)
        r.require(near and len(charged) <= len(unseen), "5: billed, never answered", line)


def totals(r):
    lines = _lines(r).values()
    for total in r.last("usage", "--by", "tenant,model")["lines"]:
        own = [v for v in lines if all(v[k] == total[k] for k in ("tenant", "model"))]
        for column in COLUMNS:
            same = total[column] == sum(line[column] for line in own)
            r.require(same, "5: a total differs", total, column)
    periods = {tuple(c["words"]): c["result"] for c in r.did("export", "rest")}
    parts = [line for each in periods.values() if each["complete"] for line in each["lines"]]
    for column in COLUMNS:
        sums = [sum(line[column] for line in each) for each in (parts, lines)]
        r.require(sums[0] == sums[1], "5: periods do not add up", column, sums)


def exports(r):
    """One may change only with the loss of every copy, and must then list that."""
    final = {}
    for command in r.did("export", "extra export", "random export"):
        words, result = tuple(command["words"]), command["result"]
        if first := final.get(words):
            r.counts["exports that were made again"] += 1
            admits = any(gap["cause"].startswith(LOST_STORE) for gap in result["gap_details"])
            same = first["result"] == result or (admits and r.is_given_up(first["at"]))
            r.require(same, "5: a closed period changed", first["at"], words)
        elif result["complete"]:
            final[words] = command


def periods(r):
    """A complete one has all of each answer that began and ended in it, outside its gaps."""
    sendings = Counter(call["id"] for call in r.answered)
    plain = [c for c in r.answered if c["done"] and sendings[c["id"]] == len(c["legs"]) == 1]
    plain = [c for c in plain if not c["key"] and c["legs"][0]["gateway"] != "stock"]
    for report in (command["result"] for command in r.did("random export")):
        if not (report["complete"] and "requests" in report):
            continue
        lines = {line["id"].partition("x")[0]: line for line in report["requests"]}
        for call in plain:
            is_inside = report["since"] + 1 < call["sent"] and call["end"] < report["until"] - 1
            if is_inside and not gaps_over(r, [call], report):
                r.counts["bills that were checked in a period"] += 1
                line = lines.get(call["id"].partition("x")[0], defaultdict(int))
                prompt, count, *_ = call["reference"]["usage"][0]
                rows = prompt - line["cached_tokens"] + count - len(call["reference"]["texts"])
                is_whole = (line["prompt_tokens"], line["completion_tokens"]) == (prompt, count)
                r.check(is_whole and line["rows"] >= rows, "5: a period lacks", call, line)
