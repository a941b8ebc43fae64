"""bench/simulated_reload.py, with what the head knew of each prompt when it judged it.

    python -m journal.experiments.door_why chat+steady+borrow+measured+over:14300 --seeds 2

`over` scores as `bench overload` does: 240 s, after 45. `onset` scores the first 120 s.
`tenants20` gives the topics to 20 tenants. WHY=1 prints what became of the prompts,
and DOORS=1 what each door saw.
A word such as `door.CALM_S=10` sets a constant in that module of the head.
"""

import importlib
import os
from collections import defaultdict

import numpy as np

from bench import simulated_reload as bench
from ringserve.head.admission import Admission
from ringserve.head.door import Door
from ringserve.head.session import Priority

MEASURED = bench.score


def watch(worlds):
    judge = Admission.judge

    def judged(self, session, limits, now):
        work, request = self._work, session.request
        door = work.devices.doors.get(session.tenant.name)
        state = (
            "shut" if door and door.is_shut else "lifted" if door and door.has_reopened else "open"
        )
        retry_s = judge(self, session, limits, now)
        view = worlds[0].gateway.rings.views.get(request.ring)
        if request.purpose == "client" and view and request.session in view.sessions:
            exchange = worlds[0].exchanges[view.sessions[request.session].arrival.client]
            verdict = (
                "refused" if retry_s else "late" if session.priority is Priority.LATE else "on time"
            )
            exchange.why = state, "later" if request.later_turn else "new", verdict
            exchange.knew = (
                work.regulator.wait_s,
                work.pace.prefill_rows_per_s,
                work.queues.streams,
                work.pace.transit_s,
                work.pace.microbatches.number,
            )
        return retry_s

    def ticked(self, limits, wait_s, sessions, now, replays, tick=Door.tick):
        was_shut = self.is_shut
        is_needed = tick(self, limits, wait_s, sessions, now, replays)
        if was_shut != self.is_shut or (not was_shut and int(now) // 2 != seen.get(id(self))):
            seen[id(self)] = int(now) // 2
            demand = [round(rate.per_s(now) * s) for s, rate in self.demands.items()]
            print(
                f"  {now:.1f} door {id(self) % 997} shut {self.is_shut}",
                f"queue {wait_s:.1f} for {self.pool_wait_s:.1f}",
                f"sessions {sessions} for {self.pool}",
                f"settles in {self.settled_at - now:.1f} demand {demand}",
                f"reopened {self.has_reopened}",
            )
        return is_needed

    Admission.judge, seen = judged, {}
    if os.environ.get("DOORS"):
        Door.tick = ticked


def explain(scored, began):
    groups, sizes, times = defaultdict(list), defaultdict(list), defaultdict(list)
    for each in scored:
        groups[getattr(each, "why", ("gateway", "", ""))].append(each)
        times[int(each.arrived - began) // 10].append(each)
        if getattr(each, "why", "--")[:2] == ("shut", "new"):
            sizes[f"under {2 ** max(7, each.prompt.bit_length()):5} rows"].append(each)
    for name, group in [*sorted(groups.items()), *sorted(sizes.items()), *sorted(times.items())]:
        served = [each for each in group if each.count]
        waits = [each.first - each.arrived for each in served] or [0]
        knew = np.mean([each.knew for each in group if hasattr(each, "knew")] or [[0]], axis=0)
        shut = np.mean([getattr(each, "why", "-")[0] == "shut" for each in group])
        print(
            f"  {name}: {len(group)} served {len(served)} late {sum(s.late for s in served)}",
            f"gappy {sum(not (s.good or s.late) for s in served)}",
            f"krows {sum(s.prompt - s.cached for s in served) // 1000}",
            f"ktokens {sum(s.answer for s in served) // 1000} shut {shut:.1f}",
            f"first {np.median(waits):.1f} {max(waits):.1f} knew",
            *knew.round(2),
        )


def score(world, began, ended):
    scored = [each for each in world.exchanges if began <= each.arrived < ended]
    if os.environ.get("WHY"):
        explain(scored, began)
    served = [each for each in scored if each.count]
    figures = MEASURED(world, began, ended)
    del figures["worst_at_s"]
    return figures | {
        "good/s": sum(each.answer for each in scored if each.good) / (ended - began),
        "all/s": sum(each.answer for each in served) / (ended - began),
        "first_max_s": max(each.first - each.arrived for each in served),
        "later_good": 100 * np.mean([e.good for e in scored if "later" in getattr(e, "why", ())]),
    }


def give_topics(count, seed):
    topics = {text: topic for topic, text in enumerate(bench.ChatTraffic(seed)._systems)}
    arrival = bench.Arrival
    bench.Arrival = lambda client, _, ask, now: arrival(
        client, f"t{topics[ask.messages[0][1]] % count}", ask, now
    )


def set_constants(words):
    for name, value in (word.split("=") for word in words if "=" in word):
        module, constant = name.rsplit(".", 1)
        setattr(importlib.import_module(f"ringserve.head.{module}"), constant, float(value))


def run(case, level, seed):
    worlds, words = [], case.split("+")
    set_constants(words)
    if "over" in words:
        bench.WARM_UP_S["chat"], bench.STEADY_S["chat"] = 45, 240 - bench.AFTER_S
    if "onset" in words:
        bench.WARM_UP_S["chat"], bench.STEADY_S["chat"] = 0, 120 - bench.AFTER_S
    for count in (int(word[7:]) for word in words if word.startswith("tenants")):
        give_topics(count, seed)
    bench.score = score
    watch(worlds)
    return bench.run(
        case, level, seed, lambda *given: worlds.append(bench.World(*given)) or worlds[0]
    )


if __name__ == "__main__":
    bench.main(run)
