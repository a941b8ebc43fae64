"""Scores the scenes of a fleet's run from its clients' packed records.

A scene is a line of JSON with the fields of `Scene`. The exit status is 1 if any verdict fails.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Literal

import msgspec

from bench.fleet.records import unpack, unpack_table
from ringserve.proof.bench import scenes as cell
from ringserve.proof.bench import score
from ringserve.proof.bench.record import UNFINISHED
from ringserve.proof.bench.run import AFTER_RELOAD_S
from ringserve.proof.bench.verify import wrong_bills

GOOD = {"steady": 0.99, "reload": 0.99, "faults": 0.90, "rollback": 0}
TIMED = "steady", "loss", "overload"
"""These scenes have no command."""
GOOD_IN_WORST_MINUTE = 0.95
CLIENT_LAG_S = 0.25
"""Clients were a bottleneck if they ran this late in more than 1% of their seconds."""
SHOWN = 5
AFTER_FAULT_S = 50


class Scene(msgspec.Struct, omit_defaults=True):
    kind: Literal["first", "steady", "loss", "overload", "reload", "faults", "rollback"]
    start: float
    end: float
    """When its command was given and returned, or when the steady load began and ended."""
    generation: int
    weights: str
    """The generation that serves at its end, and the name of that one's model folder."""
    prepared: float | None = None
    """When the new weights had been fetched and staged."""
    struck: float | None = None
    rejected: int | None = None
    """The generation that a rollback ends."""
    sessions: int = 0
    """How many sessions it must hold."""


def judge_scene(scene, records):
    start, end = scene.start, scene.end + AFTER_RELOAD_S * (scene.kind not in TIMED)
    near = [r for r in records.requests if r.due < end and r.end >= start and not r.abandoned]
    flex, near = [r for r in near if r.flex], [r for r in near if not r.flex]
    scored = [score.as_if_ended(r) for r in near if r.due >= start]
    if not scored:
        return msgspec.to_builtins(scene) | {"failures": ["no request arrived in it"]}
    figures = msgspec.to_builtins(scene) | _of_span(near, scored, start, end)
    figures["client"] = _of_clients(records.seconds, start, end)
    if flex:
        figures["flex"] = {
            "tokens_per_s": _tokens_per_s(flex, start, end),
            "failed": Counter(r.error for r in flex if r.error not in (None, UNFINISHED)),
        }
    good = GOOD.get(scene.kind, 0)
    rules = {
        f"under {good:.0%} good": figures["good_share"] < good,
        f"under {scene.sessions} sessions": figures["sessions"] < scene.sessions,
        "the load did not last through it": len(figures["good_by_10_s"]) < (end - start) // 10,
        "the clients were a bottleneck": figures["client"]["late_share"] > 0.01,
    }
    if scene.kind not in TIMED:
        figures["took_s"] = scene.end - start
        figures["prepared_s"] = scene.prepared and scene.prepared - start
        new = [r for r in near if r.generation == scene.generation and r.tokens]
        served_at = min((r.first for r in new), default=math.inf)
        figures["first_token_after_s"] = served_at - start if new else None
        rules["the new generation never answered"] = not new
    if scene.kind == "reload":
        worst = figures["worst_minute"]["good_share"]
        rules["its worst minute was under 95% good"] = worst < GOOD_IN_WORST_MINUTE
    if scene.struck:
        since = cell.Scene(min(end - scene.struck, AFTER_FAULT_S))
        figures["since_struck"] = score.of_scene(near, scene.struck, since, rings=1)
        rules["streams were lost"] = figures["lost_streams"]
    if scene.kind == "rollback":
        rejected = [r.due for r in records.requests if r.generation == scene.rejected]
        figures["rejected_took"] = sum(due >= served_at for due in rejected)
        figures["last_rejected_after_s"] = max(rejected, default=start) - start
        rules["the rejected generation never served"] = not rejected or scene.rejected is None
        rules["the rejected weights took new requests"] = figures["rejected_took"]
    return figures | {"failures": [failure for failure, holds in rules.items() if holds]}


def _overlap(a, b, start, end):
    return max(0, min(b, end) - max(a, start)) / (end - start)


def _tokens_per_s(requests, start, end):
    streams = (r for r in requests if r.last > r.first)
    return sum(
        _overlap(r.first, r.last, start, end) * r.tokens / (r.last - r.first) for r in streams
    )


def _of_span(near, scored, start, end):
    """`near` were open at some time in the span, and `scored` arrived in it."""

    def worst(span_s):
        found = score.worst_span(scored, start, end, span_s)
        return found | {"from_s": round(found["from_s"] - start)}

    answered = [r for r in scored if r.tokens]
    failed = [r for r in near if r.error and r.error != UNFINISHED]
    spans = score.judge_by(scored, lambda r: int((r.due - start) // 10))
    return {
        **score.judge(scored),
        "sessions": sum(_overlap(r.due, r.end, start, end) for r in near),
        "offered_tokens_per_s": sum(r.asked_tokens for r in scored) / (end - start),
        "tokens_per_s": _tokens_per_s(near, start, end),
        "worst_minute": worst(60),
        "worst_10_s": worst(10),
        "good_by_10_s": [round(span["good_share"], 3) for span in spans.values()],
        "unfinished": sum(r.error == UNFINISHED for r in near),
        "lost_streams": Counter(r.error for r in failed if r.tokens),
        "unanswered": Counter(r.error for r in failed if not r.tokens),
        "resumed": sum(bool(r.resumes) and not r.error for r in near),
        "later_good_share": score.judge([r for r in scored if r.previous_tokens])["good_share"],
        "good_tokens_per_s": sum(r.tokens for r in scored if not score.miss(r)) / (end - start),
        "lost_cache_share": score.lost_cache_share(answered),
        "cached_share": sum(r.cached_tokens or 0 for r in answered)
        / max(1, sum(r.prompt_tokens for r in answered)),
        "first_token_ms": score.spread(r.first - r.due for r in answered),
        "mean_gap_ms": score.spread(score.mean_gap_s(r) for r in answered if r.tokens > 1),
        "longest_gap_ms": score.spread(r.longest_gap_s for r in answered),
        "by_generation": Counter(r.generation for r in answered),
        "by_prompt_tokens": score.judge_by(scored, score.size_class),
        "worst_rings": _worst(answered, lambda r: r.ring),
        "worst_gateways": _worst(scored, lambda r: r.gateway),
    }


def _worst(requests, key):
    groups = sorted(score.judge_by(requests, key).items(), key=lambda g: -g[1]["misses"].total())
    return {name: figures for name, figures in groups[:SHOWN] if figures["misses"]}


def _of_clients(seconds, start, end):
    inside = [second for second in seconds if start <= second.at < end]
    return {
        "cores": sum(second.cpu for second in inside) / (end - start),
        "busiest_second": max((second.cpu for second in inside), default=0),
        "lag_ms": score.spread(second.lag_s for second in inside),
        "late_share": sum(second.lag_s > CLIENT_LAG_S for second in inside) / max(1, len(inside)),
    }


def judge_answers(records, weights):
    """`weights` has the name of each generation's model folder."""
    checked = sum(count for _, count in records.checks)
    answered = sum(r.status == 200 and not r.abandoned for r in records.requests)
    wrong = Counter()
    for check, count in records.checks:
        if check.wrong:
            wrong[check.wrong] += count
        elif check.weights not in ("", expected := weights.get(check.generation)):
            wrong[f"generation {check.generation} has {check.weights}, not {expected}"] += count
    shards = sorted(records.shards)
    count = max((count for _, count in shards), default=1)
    rules = {
        "answers are wrong": wrong,
        "not every answer was checked": checked != answered or not checked,
        "a shard is missing or given twice": shards != [(index, count) for index in range(count)],
    }
    return {
        "kind": "answers",
        "answered": answered,
        "checked": checked,
        "wrong": wrong.total(),
        "examples": list(wrong)[:SHOWN],
        "failures": [failure for failure, holds in rules.items() if holds],
    }


def judge_usage(report, records):
    """Compare `usage --by generation --json` with what the clients got.

    A gateway may have sent more than arrived of a request whose connection broke, so those widen
    the bounds. A report with gaps may count less, but never more.
    """
    billed, got = defaultdict(Counter), defaultdict(Counter)
    unsure = defaultdict(Counter)
    for r in records.requests:
        if r.tokens and r.generation is None:  # Its client hung up as the headers came.
            unsure[None].update(_counts(0, r.prompt_tokens, 0, r.tokens))
        elif r.tokens:
            got[r.generation].update(
                _counts(not r.error, r.prompt_tokens, r.cached_tokens, r.tokens)
            )
        if r.error in (UNFINISHED, "broken", "cut", "hung", "unreachable"):
            prompt = r.prompt_tokens * (not r.tokens)
            unsure[r.generation].update(_counts(1, prompt, prompt, r.asked_tokens - r.tokens))
        if r.tokens and r.cached_tokens is None:
            unsure[r.generation]["cached_tokens"] += r.prompt_tokens
    for line in report.get("generations") or report["lines"]:
        billed[line["generation"]].update({name: line[name] for name in _counts(0, 0, 0, 0)})
    gaps = report["gaps"] + report["accepted_gaps"]
    generations, failures = {}, []
    for generation in sorted(billed.keys() | got.keys()):
        ours, theirs = got[generation], billed[generation]
        excess = {name: theirs[name] - ours[name] for name in ours | theirs}
        generations[generation] = {"clients": ours, "usage_less_clients": excess}
        for name, more in excess.items():
            if more > unsure[generation][name] + unsure[None][name] or (more < 0 and not gaps):
                failures.append(f"generation {generation} has {more:+} {name}")
    equal = not any(any(each["usage_less_clients"].values()) for each in generations.values())
    figures = {"kind": "usage", "equal": equal, "gaps": len(gaps), "examples": gaps[:SHOWN]}
    return figures | {"generations": generations, "failures": failures}


def _counts(completed, prompt, cached, completion):
    return {
        "completed": int(completed),
        "prompt_tokens": prompt,
        "cached_tokens": cached or 0,
        "completion_tokens": completion,
    }


def judge_bills(lines, records):
    wrong = list(wrong_bills(lines, records.requests))
    figures = {"kind": "bills", "checked": len(lines), "wrong": len(wrong)}
    return figures | {"examples": wrong[:SHOWN], "failures": ["bills are wrong"] * bool(wrong)}


def judge(records, scenes, usage=None, weights=(), bills=None):
    verdicts = [judge_scene(scene, records) for scene in scenes if scene.kind != "first"]
    verdicts += [judge_bills(bills, records)] if bills else []
    loaded = dict(weights) | {scene.generation: scene.weights for scene in scenes}
    verdicts.append(judge_answers(records, loaded))
    return verdicts + ([judge_usage(usage, records)] if usage else [])


def generation_and_name(text):
    generation, name = text.split("=")
    return int(generation), name


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("packs", type=Path, nargs="+")
    add("--events", type=Path, required=True, help="the scenes")
    add("--usage", type=Path, help="what `ringserve usage --by generation --json` printed")
    add("--bills", type=Path, help="what `pack --bills` wrote")
    add("--access", type=Path, nargs="+", default=(), help="what each `pack --access` wrote")
    add(
        "--weights",
        type=generation_and_name,
        nargs="+",
        default=(),
        metavar="GENERATION=NAME",
        help="the model folder of each generation that no scene names",
    )
    args = parser.parse_args()
    scenes = msgspec.json.Decoder(Scene).decode_lines(args.events.read_bytes())
    usage = args.usage and json.loads(args.usage.read_bytes())
    records = unpack([path.read_bytes() for path in args.packs])
    rings = {
        row["id"]: row["ring"] for path in args.access for row in unpack_table(path.read_bytes())
    }
    for request in records.requests:
        request.ring = rings.get(request.completion, "")
    bills = args.bills and list(unpack_table(args.bills.read_bytes()))
    verdicts = judge(records, scenes, usage, args.weights, bills)
    for verdict in verdicts:
        print(json.dumps(json.loads(json.dumps(verdict), parse_float=lambda x: round(float(x), 4))))
    sys.exit(any(verdict["failures"] for verdict in verdicts))


if __name__ == "__main__":
    main()
