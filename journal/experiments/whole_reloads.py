"""Whole reloads of light rings on 80 GB devices, with trials, drains and starved machines.

    python -m journal.experiments.whole_reloads --rings 6 --starved once twice

It is `bench.light_cell` with a loader that waits for every trial, and retires each old ring when
its head says so. A case is `once`, `twice` (a second load as soon as the first has ended), `eager`
(a second load as soon as the first serves) or `steady`, and any `module.NAME=VALUE`. In `spell`, a
sound ring loses 55% of its time for two minutes of the drain.
"""

import argparse
import dataclasses
import gc
import importlib
import itertools
import math
import statistics
from collections import Counter, defaultdict
from random import Random

from bench import light_cell
from bench.light_cell import FORK, Cell
from bench.simulated_reload import AFTER_S, HOPS, LOAD_S
from ringserve.gateway.api.request import Ask
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.requests import Arrival
from ringserve.proof.bench.record import UNFINISHED
from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol import control
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.plan.schema import Plan
from tests.schedule.model_ring import Shape

STOLEN = 0.5, 0.08, 0.01, 0.2, 0.03, 0.06
"""What each ring loses outside its spells. With those, the median is near the rented machines'."""
SPELL_S, SPELL_STOLEN, BETWEEN_SPELLS_S = (10, 60), (0.3, 0.6), 400
STOP_MS = 15
WAITING, PLACING, SERVING = RingState.WAITING, RingState.PLACING, RingState.SERVING
DRAINING, RETIRED = RingState.DRAINING, RingState.RETIRED


class Reloading(Cell):
    states = None

    def assign(self, first=None):
        names = [ring.name for ring in self.plan.rings]
        self.states = self.states or {1: dict.fromkeys(names, SERVING)}
        sequence, newest = next(self.order) + 2, max(self.states)

        def news(plan, names, addresses):
            live = {n: s for n, s in self.states.items() if any(s[x] != RETIRED for x in names)}
            loads = tuple(
                control.AssignedLoad(
                    control.Load(number, number, plan, self.shape.pin(number)),
                    {name: states[name] for name in names},
                    on_trial=frozenset(name for name in names if states[name] == PLACING),
                )
                for number, states in live.items()
            )
            gone = Tombstones(tuple((n, n) for n in self.states.keys() - live.keys()))
            return SIGNER.sign(control.Assignment(1, sequence, newest, loads, gone, addresses))

        whole = news(self.plan, names, {ring.hosts[0]: "host:1" for ring in self.plan.rings})
        for gateway in self.gateways:
            gateway.tell("from_loader", control.Current(self.now, lease_s=86_400))
            gateway.tell("from_loader", whole)
        for ring in self.rings:
            plan = Plan("model", "/model", (ring.ring,), limits=self.shape.limits)
            own = news(plan, [ring.name], {})
            for host in ring.cores:
                ring.after(0, ring._call, host, "assign", own)

    def load(self):
        number = max(self.states) + 1
        self.states[number] = dict.fromkeys(self.states[1], WAITING)
        self.times[number] = {"began": self.now, "retired": []}
        self.assign()

    def review(self):
        before = repr(self.states)
        new = self.states[number := max(self.states)]
        times = self.times[number]
        for name, state in new.items():
            old = sum(self.states[n][name] != RETIRED for n in range(1, number))
            if state == WAITING and old < 2 and self.now >= times["began"] + LOAD_S:
                new[name], times["placed"] = PLACING, self.now
        passed = sum(
            bool(trial.answer)
            for each in self.gateways
            for trial in each.core.trials.verdicts.values()
        )
        if PLACING in new.values() and passed == len(new) * len(self.gateways):
            self.states[number] = dict.fromkeys(new, SERVING)
            self.states[number - 1] = dict.fromkeys(new, DRAINING)
            times["served"] = self.now
        needed = {ring for each in self.gateways for ring in each.core._status.needed}
        for view in list(self.gateways[0].core.rings.views.values()):
            if view.state == DRAINING and view.report.drained and view.id not in needed:
                self.states[view.id.generation][view.id.ring] = RETIRED
                self.times[view.id.generation + 1]["retired"].append(self.now)
        if repr(self.states) != before:
            self.assign()

    def run_until(self, condition):
        while not condition() and self.now < 1500:
            self.run(self.now + 0.1)
            self.review()

    def starve(self, ring, usual, random, in_spell=False):
        self.steal(ring, max(usual, random.uniform(*SPELL_STOLEN) * in_spell))
        for_s = random.uniform(*SPELL_S) if in_spell else random.expovariate(1 / BETWEEN_SPELLS_S)
        self.at(self.now + for_s, self.starve, ring, usual, random, not in_spell)

    def steal(self, ring, share, for_s=0):
        if for_s:
            self.at(self.now + for_s, setattr, ring, "shape", ring.shape)
        stop_ms = STOP_MS * 12 / self.args.stages
        rate = -math.log(1 - share) / (stop_ms / 1000)
        ring.shape = dataclasses.replace(ring.shape, pause_ms=stop_ms, pauses_per_s=rate)


def miss(request):
    if request.error not in (None, UNFINISHED):
        return "refused"
    if not request.tokens or request.first > request.due + 2 + request.prompt_tokens / 4000:
        return "late"
    is_slow = request.last - request.first > 0.2 * (request.tokens - 1) + 1e-9
    return "gap" if is_slow or request.longest_gap_s > 2 else ""


def score(began, ended):
    scored = [each for each in cell.requests if began <= each.due < ended]
    spells = defaultdict(list)
    for each in scored:
        spells[int(each.due - began) // 10].append(not miss(each))
    shares = [100 * statistics.mean(spells[at]) for at in sorted(spells)]
    misses = Counter(map(miss, scored))
    return (
        f"offered {sum(each.asked_tokens for each in scored) / (ended - began):.0f} "
        f"good {100 * misses.pop('', 0) / len(scored):.1f} {dict(sorted(misses.items()))} "
        f"by 10 s: {' '.join(f'{share:.0f}' for share in shares)}"
    )


def play(case):
    name, *words = case.split("+")
    for key, value in (word.split("=") for word in words):
        module, _, constant = key.rpartition(".")
        module = importlib.import_module(f"ringserve.{module}")
        setattr(module, constant, type(getattr(module, constant))(float(value)))
    cell.times, began, lines = {}, cell.now, []
    if name == "spell":
        cell.at(began + 30, cell.steal, cell.rings[2], 0.55, 120)
    if name == "steady":
        cell.run(began + 200)
    for number in {"once": [2], "spell": [2], "steady": []}.get(name, [2, 3]):
        cell.load()
        times = cell.times[number]
        if name == "eager" and number == 2:
            cell.run_until(lambda t=times: "served" in t)
        else:
            cell.run_until(lambda t=times: len(t["retired"]) == len(cell.rings))
    cell.run(cell.now + AFTER_S + 10)
    for times in cell.times.values():
        at, retired = times["began"], times["retired"]
        lines.append(
            f"placed {times['placed'] - at:.1f} served {times['served'] - at:.1f} "
            f"retired {[round(each - at) for each in retired]} {score(at, retired[-1] + AFTER_S)}"
        )
    for last in cell.times.get(2, {}).get("retired", [])[-2:]:
        ended = (each for each in cell.requests if last - 3 < each.end <= last)
        each = max(ended, key=lambda each: each.end - each.due)
        gap_ms = 1000 * (each.last - each.first) / each.tokens
        lines.append(
            f"longest near the end: sent at {each.due - began:.0f} s, {each.prompt_tokens} rows, "
            f"first token at {each.first - began:.0f} s, {each.tokens} tokens of {gap_ms:.0f} ms"
        )
    replays = sum(each.core.tally.replays for each in cell.gateways)
    lines.append(f"first 200 s: {score(began, began + 200).partition(' by')[0]}; {replays} replays")
    print(f"seed {cell.args.seed} {case}", *lines, sep="\n   ", flush=True)


def among_tenants(count):
    """The k-th tenant has conversations in proportion to 1/k."""
    weights = list(itertools.accumulate(1 / k for k in range(1, count + 1)))

    def arrival(client, _, ask, now):
        [tenant] = Random(ask.messages[1][1]).choices(range(count), cum_weights=weights)
        return Arrival(client, str(tenant), ask, now)

    def key(_, messages, *rest):
        return answer_key(arrival(0, "", Ask(messages), 0).tenant, messages, *rest)

    light_cell.Arrival, light_cell.answer_key = arrival, key


def play_seed(args):
    global cell
    if args.tenants > 1:
        among_tenants(args.tenants)
    layers = (96 // args.stages,) * args.stages
    shape = Shape(layers, wire_us=13.7, check_order=False, device_gb=args.gb, **HOPS[args.hops])
    cell = Reloading(args, shape, ChatTraffic(args.seed))
    for number, ring in enumerate(cell.rings if args.starved else ()):
        cell.starve(ring, STOLEN[number % len(STOLEN)], Random(args.seed * 100 + number))
    cell.run(args.warm)
    with FORK.Pool(args.processes, maxtasksperchild=1) as pool:
        pool.map(play, args.cases, 1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--starved", action="store_true")
    parser.add_argument("--hops", choices=HOPS, default="measured")
    numbers = {"rings": 1, "gateways": 2, "rate": 4300, "gb": 73, "warm": 100, "seed": 1}
    for option, default in (
        numbers | {"tenants": 1, "stages": 12, "processes": 1, "shards": 1}
    ).items():
        parser.add_argument(f"--{option}", type=int, default=default)
    gc.set_threshold(100_000, 50, 100)
    play_seed(parser.parse_args())
