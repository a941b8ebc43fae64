"""Promise 3: numbers are never reused, processes follow the plan, and unload is final."""

from collections import Counter
from itertools import combinations

from ringserve.proof.check.facts import Facts
from ringserve.proof.check.verdict import Verdict
from ringserve.proof.history import LoadCommand, Processes, Settled, StageProcess

Place = tuple[str, int, str]
"""Ring, index and host."""


def check(facts: Facts, verdict: Verdict) -> None:
    _numbers(facts, verdict)
    _unloads(facts, verdict)
    _placement(facts, verdict)
    for settled in facts.all(Settled):
        _converged(facts, verdict, settled)


def _places(load: LoadCommand) -> set[Place]:
    return {
        (ring.name, index, stage.host)
        for ring in load.rings
        for index, stage in enumerate(ring.stages)
    }


def _numbers(facts: Facts, verdict: Verdict) -> None:
    told = [(load.generation, load) for load in facts.loads if load.generation is not None]
    for (number, earlier), (later_number, later) in combinations(told, 2):
        if later_number > number:
            continue
        amended = any(each.amends and each.at <= later.at for n, each in told if n == number)
        differ = earlier.model != later.model or (
            earlier.rings not in ((), later.rings) and not amended
        )
        if number == later_number and differ:
            why = f"generation {number} names two different loads"
            verdict.convict(3, "generation reused", why, earlier, later)
        elif later_number < number and earlier.ended_at + facts.slack.skew_s < later.at:
            why = f"generation {later_number} was given out after {number}"
            verdict.convict(3, "generation reused", why, earlier, later)
    for number, load in told:
        if (command := facts.retirement(number)) and load.at > facts.retired_at(number):
            why = f"generation {number} was given out after it retired"
            verdict.convict(3, "generation reused", why, command, load)
        verdict.evidence[3]["loads"] += 1


def _unloads(facts: Facts, verdict: Verdict) -> None:
    for unload in facts.unloads:
        verdict.evidence[3]["unloads"] += 1
        if unload.error:
            verdict.convict(3, "unload failed", repr(unload.error[-300:]), unload)
            continue
        after = unload.ended_at + facts.slack.skew_s
        excused = unload.unconfirmed_hosts + unload.doubled_hosts
        next_lists = {each.hosts: each for each in facts.lists[::-1] if each.at > after}
        for listing in next_lists.values():
            for stage in listing.stages:
                confirmed = stage.host and stage.host not in excused
                if stage.generation == unload.generation and confirmed:
                    why = f"{stage} is left on a host that was not named as unconfirmed"
                    verdict.convict(3, "stage left by unload", why, unload, listing)
        for first, *_ in facts.requests:
            late = first.generation == unload.generation and first.at > after and first.chunks
            if late and not (unload.unconfirmed_hosts and facts.missed(unload, first)):
                why = f"generation {unload.generation} answered a request sent after its unload"
                verdict.convict(3, "generation revived", why, unload, first)


def _placement(facts: Facts, verdict: Verdict) -> None:
    planned: dict[int | None, set[Place]] = {}
    for load in facts.loads:
        if load.rings and load.generation is not None:
            planned.setdefault(load.generation, set()).update(_places(load))
    amended = {load.generation for load in facts.loads if load.amends or not load.rings}
    seen: set[StageProcess] = set()
    for listing in facts.lists:
        verdict.evidence[3]["process lists"] += 1
        for stage in listing.stages:
            if stage in seen:
                continue
            seen.add(stage)
            spares = facts.spare_hosts(stage.generation, stage.ring, listing.at)
            twins = [each.host for each in listing.stages if _slice(each) == _slice(stage)]
            # During a move, the old host and the new one each have a process.
            moves = spares & set(twins) or stage.generation in amended
            if twins.count(stage.host) > 1 or (len(twins) > 1 and not moves):
                why = f"{len(twins)} processes for generation, ring and index {_slice(stage)}"
                verdict.convict(3, "duplicate stage", why, listing)
                seen.update(each for each in listing.stages if _slice(each) == _slice(stage))
            # A stage whose agent has just died may have no host.
            bound = stage.host and stage.host not in spares and stage.generation in planned
            if bound and (stage.ring, stage.index, stage.host) not in planned[stage.generation]:
                load = facts.first_load[stage.generation]
                verdict.convict(3, "misplaced stage", f"{stage} is not planned", load, listing)


def _slice(stage: StageProcess) -> tuple[int, str, int]:
    return stage.generation, stage.ring, stage.index


def _as_planned(facts: Facts, load: LoadCommand, stage: StageProcess, at: float) -> Place:
    """The stage's planned place. A stage that moved to an allowed spare counts as unmoved."""
    if stage.host in facts.spare_hosts(stage.generation, stage.ring, at):
        for place in _places(load):
            if place[:2] == (stage.ring, stage.index):
                return place
    return stage.ring, stage.index, stage.host


def _replaced_hosts_are_empty(facts: Facts, verdict: Verdict, listing: Processes) -> None:
    """A `replace` that succeeded leaves its old host no stage of the loads that came before it."""
    for command in facts.replaces:
        if command.error or command.ended_at > listing.at:
            continue
        verdict.evidence[3]["replaced hosts"] += 1
        undone = any(r.new == command.old and r.ended_at > command.at for r in facts.replaces)
        if undone or facts.store_lost(command.at, listing.at):
            continue
        for stage in (each for each in listing.stages if each.host == command.old):
            loads = [load for load in facts.loads if load.generation == stage.generation]
            rings = [ring for load in loads for ring in load.rings]
            earlier = rings and loads[0].ended_at < command.at
            returns = any(load.amends for load in loads) or any(
                stage.host in r.standby for r in rings
            )
            if earlier and not returns:
                verdict.convict(3, "stage left by replace", f"{stage} is left", command, listing)


def _converged(facts: Facts, verdict: Verdict, settled: Settled) -> None:
    verdict.evidence[3]["convergences"] += 1
    for number in settled.serving:
        if (command := facts.retirement(number)) and settled.at > facts.retired_at(number):
            why = f"generation {number} is live after it retired"
            verdict.convict(3, "generation revived", why, command, settled)
    for name in sorted(facts.names) or [""]:
        whole = _must_be_whole(facts, settled, name)
        if whole and whole.generation not in settled.serving:
            why = f"generation {whole.generation} was complete, and nothing replaced it"
            verdict.convict(3, "load lost", why, whole, settled)
    latest = {each.hosts: each for each in facts.lists if each.at <= settled.at}
    if not latest:
        return
    stages = tuple(stage for listing in latest.values() for stage in listing.stages)
    listing = Processes(settled.at, stages)
    _replaced_hosts_are_empty(facts, verdict, listing)
    if twins := [each for each, count in Counter(map(_slice, stages)).items() if count > 1]:
        verdict.convict(3, "stranded stage", f"{twins[0]} is on two hosts", listing, settled)
    for stage in stages:
        if stage.generation not in settled.serving:
            verdict.convict(3, "stranded stage", f"{stage} is of no live load", listing, settled)
    for number in settled.serving:
        if load := _latest_plan(facts, number, settled):
            found = {
                _as_planned(facts, load, s, settled.at) for s in stages if s.generation == number
            }
            wanted = _places(load)
            if _was_given_up(facts, load):
                wanted = {place for place in wanted if any(place[0] == each[0] for each in found)}
            if missing := sorted(wanted - found):
                why = f"generation {number} lacks {missing}"
                verdict.convict(3, "missing stage", why, load, listing, settled)
            if load.amends and (removed := sorted(found - _places(load))):
                why = f"generation {number} still has {removed}"
                verdict.convict(3, "stranded stage", why, load, listing, settled)


def _was_given_up(facts: Facts, load: LoadCommand) -> bool:
    """True if the load failed or its successor was unloaded. It may then lack whole rings."""
    own = [each for each in facts.loads if each.generation == load.generation]
    later = (each.generation for each in facts.unloads if each.generation > (load.generation or 0))
    has_failed = any(each.error for each in own) and not any(each.complete for each in own)
    return has_failed or any(facts.is_of(generation, load.name) for generation in later)


def _latest_plan(facts: Facts, number: int, settled: Settled) -> LoadCommand | None:
    amendments = [
        load
        for load in facts.loads
        if load.amends and load.generation == number and load.at < settled.at
    ]
    return amendments[-1] if amendments else facts.first_load.get(number)


def _must_be_whole(facts: Facts, settled: Settled, name: str) -> LoadCommand | None:
    """The model's newest complete load, unless another command may have taken some of it away."""
    loads = [load for load in facts.loads if load.at < settled.at and load.name in (name, "")]
    number = max((load.generation or 0 for load in loads if load.complete), default=0)
    if not (whole := _latest_plan(facts, number, settled)):
        return None
    unloaded = any(each.generation == number and each.at < settled.at for each in facts.unloads)
    rivals = any(
        load.ended_at > whole.at if load.generation is None else load.generation > number
        for load in loads
    )
    return None if unloaded or rivals else whole
