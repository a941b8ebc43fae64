"""Routing over rings of uneven speed: real heads on modelled stages, and the real `Pool`.

Run from the repository's root: python -m journal.experiments.uneven_rings RULE,... CASE:RATE ...
A ring has 4 stages of 24 layers, and so a third of a Tessaly ring's speed. RATE is for each ring.
"""

import sys
from array import array
from collections import Counter
from multiprocessing import Pool as Processes
from random import Random

from ringserve.gateway import balance
from ringserve.gateway.conversation import Conversation
from ringserve.gateway.rings import Generation, RingView
from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import RingReport
from tests.schedule.model_ring import ModelRing, Shape

RINGS, GATEWAYS, WARM_S, WINDOW_S = 8, 4, 70, 110
CASES = {
    "even": [1] * 8,
    "uneven": [1.4, 1.2, 1.1, 1, 1, 1, 1, 1],
}


def before(home, rival, cached_rows):
    """The rule of 0.7.0."""
    limits = home.generation.limits
    longer_wait_s = home.wait_s - rival.wait_s
    patience_s = 0.25 * limits.first_token_s + rival.seconds_for(cached_rows)
    if abs(longer_wait_s) > patience_s:
        return "queue" * (longer_wait_s > 0)
    home_gap_s, rival_gap_s = home.report.lap_s, rival.report.lap_s
    if home_gap_s > max(limits.token_gap_s, (2 if cached_rows else 1.25) * rival_gap_s):
        return "token_gap"
    if cached_rows or rival_gap_s > max(limits.token_gap_s, home_gap_s):
        return ""
    return "load" * (
        home.population > 1.1 * rival.population + 8
        or home.unreported_sessions > rival.unreported_sessions + 1
    )


def stay(home, rival, cached_rows):
    """No later turn ever moves."""
    return "" if cached_rows else before(home, rival, 0)


def in_time(home, rival, cached_rows):
    """A later turn moves only if it would be late at home."""
    if cached_rows and home.wait_s < 0.6 * home.generation.limits.first_token_s:
        return ""
    return before(home, rival, cached_rows)


def keen(home, rival, cached_rows):
    """Also, a first turn goes for a far smaller gain."""
    if not cached_rows and abs(longer_s := home.wait_s - rival.wait_s) > 0.15:
        return "queue" * (longer_s > 0)
    return in_time(home, rival, cached_rows)


def by_use(home, rival, cached_rows):
    """Or else first turns even out the share of capacity in use."""
    more = home.report.capacity_used - rival.report.capacity_used
    if not cached_rows and abs(more) > 0.1 and abs(home.wait_s - rival.wait_s) < 0.5:
        return "load" * (more > 0)
    return in_time(home, rival, cached_rows)


class Ring(ModelRing):
    views = ()

    def _deliver(self, message):
        for view in self.views if isinstance(message, RingReport) else ():
            view.hear(self.now, message)
        super()._deliver(message)


def run(rule, case, rate, seed):
    causes, rng, scored = Counter(), Random(seed), []
    if ":" in rule:  # The product's rule, with these two constants.
        balance.LATE_SHARE, balance.FULLER = map(float, rule.split(":"))
    judge = globals().get(rule, balance._why_worse)

    def counting(home, rival, cached_rows):
        cause = judge(home, rival, cached_rows)
        if cached_rows and WARM_S <= clock.now < WARM_S + WINDOW_S:
            causes[cause or "kept"] += 1
        return cause

    balance._why_worse = counting
    shape = Shape(layers=(24,) * 4, wire_us=13.7, check_order=False, hop_ms=0.4, jitter_ms=0.15)
    rings = [Ring(shape, 100 * seed + number) for number in range(RINGS)]
    for number, ring in enumerate(rings):
        ring.run(5 - ring.now)
        ring.slowdown = [CASES[case][number]] * 4
        facts = RingId(1, 1, str(number)), Generation(ring.loads[1]), "", 2, rng.getrandbits(60)
        ring.views = [RingView(*facts, ring.report(1)) for _ in range(GATEWAYS)]
    pools = [balance.Pool([ring.views[n] for ring in rings], 3 * n) for n in range(GATEWAYS)]
    clock, homes, traffic = rings[0], balance.Homes(10**6), ChatTraffic(seed)

    def tokens(text):
        return array("I", [int(word, 16) + 1 for word in text.split()])

    def say(number, prefix, history, turns, is_later):
        conversation = Conversation(number, prefix, len(history) * is_later)
        view, _ = rng.choice(pools).pick(conversation, homes)
        prompt = history + tokens(turns[0].user)
        view.unreported_rows += len(prompt)
        view.unreported_sessions += 1
        homes.note(number, view.id, len(prompt))

        def then(request):
            if turns[1:]:
                after = prompt + array("I", [0] * request.count)
                clock.after(turns[1].pause_s, say, number, prefix, after, turns[1:], True)

        request = rings[int(view.id.ring)].ask(prompt, turns[0].answer_tokens, then=then)
        if WARM_S <= clock.now < WARM_S + WINDOW_S:
            scored.append(request)

    for number, at in enumerate(traffic.arrivals(rate * RINGS)):
        if at > WARM_S + WINDOW_S + 10:
            break
        each = traffic.conversation(number)
        prefix = hash(tuple(tokens(f"{each.system} {each.turns[0].user}")[:585]))
        clock.after(at, say, number, prefix, tokens(each.system), each.turns, False)
    while clock.now < WARM_S + WINDOW_S + 10:
        for ring in rings:
            ring.run(0.02)
    good = sum(not r.late and r.gap <= 0.2 and r.longest_gap <= 2 for r in scored) / len(scored)
    late = sum(r.late for r in scored) / len(scored)
    moved = {cause: f"{n / causes.total():.1%}" for cause, n in causes.items() if cause != "kept"}
    print(
        f"{case}:{rate} {rule} seed {seed}: good {good:.1%}, late {late:.1%}, moved {moved}",
        flush=True,
    )


if __name__ == "__main__":
    cases = [(*case.split(":"), "1") for case in sys.argv[2:]]
    jobs = [(rule, c[0], int(c[1]), int(c[2])) for c in cases for rule in sys.argv[1].split(",")]
    with Processes(3, maxtasksperchild=1) as processes:
        processes.starmap(run, jobs, chunksize=1)
