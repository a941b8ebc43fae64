"""Promise 2, as far as the process list shows it: retired stages go, and current ones stay."""

import math

from ringserve.proof.check.facts import Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import Processes, StageProcess

STILL_HEARS = ("slow", "slow link", "cut from the other hosts", "bursts of loss")
"""The kinds of host fault that leave the link to the loader working."""


def check(facts: Facts, verdict: Verdict) -> None:
    _retired_stages_stop(facts, verdict)
    _current_stages_stay(facts, verdict)


def _retired_stages_stop(facts: Facts, verdict: Verdict) -> None:
    seen: set[StageProcess] = set()
    convicted: set[StageProcess] = set()
    for listing in facts.lists:
        seen.update(listing.stages)
        since = listing.at - facts.slack.stop_s
        for stage in listing.stages:
            if since <= facts.retired_at(stage.generation) or stage in convicted:
                continue
            command = facts.retirement(stage.generation)
            out_of_touch = any(
                fault.role in ("loader", "store") or fault.name == stage.host
                for fault in facts.faults_during(since, listing.at)
            )
            if command and not out_of_touch:
                convicted.add(stage)
                why = f"{stage} still ran {listing.at - command.ended_at:.1f} s after it retired"
                verdict.convict(2, "retired stage alive", why, command, listing)
    if retired := sum(facts.retirement(stage.generation) is not None for stage in seen):
        verdict.evidence[2]["retired stages"] = retired


def _current_stages_stay(facts: Facts, verdict: Verdict) -> None:
    """Once a load is complete, only a fault on its own host may cost a stage its process.

    So a move must leave the ring's other stages alone.
    """
    complete_at = {load.generation: load.ended_at for load in facts.loads[::-1] if load.complete}
    last: dict[tuple[int, str, int], dict[str, tuple[StageProcess, Processes]]] = {}
    for listing in facts.lists:
        for stage in listing.stages:
            # A stage whose agent has just died may have no host.
            if listing.at < complete_at.get(stage.generation, listing.at + 1) or not stage.host:
                continue
            by_host = last.setdefault((stage.generation, stage.ring, stage.index), {})
            earlier, then = by_host.get(stage.host, (stage, listing))
            by_host[stage.host] = stage, listing
            if earlier.pid == stage.pid:
                continue
            others = (seen for host, (_, seen) in by_host.items() if host != stage.host)
            was_elsewhere = any(seen.at >= then.at for seen in others)
            was_replaced = any(
                each.old == stage.host and each.at <= then.at <= each.ended_at
                for each in facts.replaces
            )
            read_by = listing.at + listing.took_s
            had_fault = any(
                fault.name == stage.host and fault.kind != "slow"
                for fault in facts.faults_during(then.at - facts.slack.stop_s, read_by)
            )
            moved = (
                was_elsewhere
                or was_replaced
                or _moved_away_and_back(facts, stage.host, then.at, listing.at)
                or _move_called_off(facts, stage, then.at)
                or _ring_returned(facts, stage, then, listing)
            )
            if not (moved or had_fault):
                why = f"{earlier} was replaced by pid {stage.pid}, with no fault on its host"
                verdict.convict(2, "healthy stage disturbed", why, then, listing)
    if last:
        verdict.evidence[2]["current stages"] = len(last)


def _ring_returned(facts: Facts, stage: StageProcess, then: Processes, now: Processes) -> bool:
    """Whether an amendment or a later load may have stopped the ring, which is now wanted again.

    One that had ended before the cluster last came to rest can stop nothing. The whole ring stops,
    except on a host that is still out of touch.
    """
    settled_at = max((s.at for s in facts.settlements if s.at <= then.at), default=-math.inf)
    ends = [
        load.ended_at
        for load in facts.loads
        if load.at <= now.at and facts.is_of(stage.generation, load.name)
        if (
            not load.rings or (load.amends and load.ended_at > settled_at)
            if load.generation == stage.generation
            else (load.generation or math.inf) > stage.generation and load.ended_at > settled_at
        )
    ]
    if not ends:
        return False
    out_of_touch = {
        fault.name
        for fault in facts.faults
        if fault.role == "agent" and fault.kind not in STILL_HEARS
        if fault.at <= min(max(ends), now.at) and now.at <= fault.ended_at
    }
    before, after = (
        {
            each.pid
            for each in listing.stages
            if (each.generation, each.ring) == (stage.generation, stage.ring)
            and each.host not in out_of_touch
        }
        for listing in (then, now)
    )
    return before.isdisjoint(after)


def _moved_away_and_back(facts: Facts, host: str, since: float, until: float) -> bool:
    """Whether an operator did both between two process lists, so that neither list shows it."""
    return any(
        back.new == host and away.ended_at <= back.at <= until
        for away in facts.replaces
        if away.old == host and since <= away.at and not away.error
        for back in facts.replaces
    )


def _move_called_off(facts: Facts, stage: StageProcess, at: float) -> bool:
    """Whether a spare host may only have been loading the stage, for a host that was down then."""
    load = facts.first_load.get(stage.generation)
    is_spare = stage.host in facts.spare_hosts(stage.generation, stage.ring, at)
    plan_is_unknown = not (load and load.rings)
    return (is_spare or plan_is_unknown) and any(
        fault.role in ("agent", "stage") and fault.at <= at <= fault.ended_at + facts.slack.stop_s
        for fault in facts.faults
    )
