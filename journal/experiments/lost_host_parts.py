"""Where the pause of a lost host's streams goes, in a cell of many light rings.

    python -m journal.experiments.lost_host_parts --rings 7 --of 84 lose-host lose-head

A few rings stand for a cell `--of` many: all but their share of the lost ring's streams hang up,
so each other ring gets as many replays as it would there. Cases are those of `bench.light_cell`.
Each is played `--losses` times from one warm cell, with another victim and moment.
"""

import argparse
import gc
import importlib
import itertools
from random import Random

import numpy as np

from bench import light_cell
from bench.light_cell import FORK, Cell, Front, LightRing
from bench.simulated_reload import HOPS
from ringserve.gateway import silences
from ringserve.head import outbox
from ringserve.head.batcher import Batcher
from ringserve.head.schedule.mixes import MIXES
from ringserve.proof.bench.score import as_if_ended, miss
from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.protocol.sessions import Open, Tokens
from tests.schedule.model_ring import Shape

PARTS = "noticed", "queued", "sent", "round", "pause"
replays, stepping = {}, []


def note_replays():
    tell, hear, take, run = Front.tell, LightRing.hear, Batcher._take, LightRing.run

    def told(self, event, *arguments):
        if event == "from_head" and type(message := arguments[1]) is Tokens:
            for session, *_ in message.tokens:
                if session in replays:
                    replays[session].setdefault("token", self.cell.now)
        tell(self, event, *arguments)

    def heard(self, event, gateway, message):
        if type(message) is Open and message.generated:
            now, rows = self.now - self.origin, len(message.tokens) // 4
            replays[message.session] = {
                "last": now - message.waited_s, "open": now, "rows": rows, "ring": self.name
            }  # fmt: skip
        hear(self, event, gateway, message)

    def taken(self, session, rows, lane):
        if (replay := replays.get(session.id)) and "token" not in replay:
            now = stepping[0].now - stepping[0].origin
            replay.setdefault("first", now)
            replay.setdefault("read", session.unsent_rows)
            replay["all"] = now
        return take(self, session, rows, lane)

    def ran(self, seconds):
        stepping[:] = [self]
        run(self, seconds)

    Front.tell, LightRing.hear, Batcher._take, LightRing.run = told, heard, taken, ran


def play(job):
    case, number = job
    name, *words = case.split("+")
    for key, value in (word.split("=") for word in words if "=" in word):
        module, _, constant = key.rpartition(".")
        module = importlib.import_module(f"ringserve.{module}")
        getattr(module, constant)
        setattr(module, constant, float(value) if "." in value else int(value))
    args, random = cell.args, Random(f"{cell.args.seed} {number}")
    at = cell.now + random.uniform(0.1, 1)
    cell.run(at)
    victim = cell.plan.rings[number % args.rings]
    if name != "steady":
        cell.strike("lose", victim.hosts[0 if name == "lose-head" else 3], 100)
    hung_up = set()

    def thin():  # Also of those that reach it before it is left.
        for gateway in cell.gateways:
            for client, request in list(gateway.core.roster.requests.items()):
                is_lost = request.ring and request.ring.id.ring == victim.name
                if is_lost and (gateway, client) not in hung_up:
                    hung_up.add((gateway, client))
                    if random.random() > (args.rings - 1) / (args.of - 1):
                        gateway.open.pop(client)[0].due = -1
                        gateway.tell("hung_up", client)

    thin()
    cell.run(at + args.after)
    moved = [r for r in cell.requests if r.moved_at > at and r.due >= 0]
    pauses = [max(r.longest_gap_s, (r.end == 0) * (cell.now - r.last)) for r in moved]
    for request in cell.requests:
        request.end = request.end or cell.now
    others = [r for r in cell.requests if r.due >= 0 and r.end > at and not r.moved_at]
    others = [not miss(as_if_ended(r)) for r in others if r.due < at + args.after - 3]
    return case, pauses, [*replays.values()], others


def show(case, results):
    pauses, done, others = ([*itertools.chain(*part)] for part in zip(*results, strict=True))
    done = [each for each in done if "token" in each]
    if not pauses:
        print(f"{case}: others good {np.mean(others):.2%}")
        return
    print(
        f"{case}: {np.mean(np.array(pauses) <= 2):.1%} of {len(pauses)} within 2 s;",
        "p50/95/max", *np.percentile(pauses, [50, 95, 100]).round(2),
        f"; others good {np.mean(others):.2%}; rows {np.mean([d['rows'] for d in done]):.0f},",
        f"read {np.mean([d['read'] for d in done]):.0f}",
    )  # fmt: skip
    times = np.array([[d[k] for k in ("last", "open", "first", "all", "token")] for d in done])
    parts = np.c_[np.diff(times), times[:, -1] - times[:, 0]]
    slow = parts[parts[:, -1] >= np.percentile(parts[:, -1], 90)]
    for name, rows in ("mean", parts), ("slowest tenth", slow):
        print(f"  {name:14}", *(f"{n} {s:.2f}" for n, s in zip(PARTS, rows.mean(0), strict=True)))


def main():
    global cell
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--rings", type=int, default=7)
    parser.add_argument("--of", type=int, default=84)
    parser.add_argument("--gateways", type=int, default=24)
    parser.add_argument("--rate", type=float, default=3200)
    parser.add_argument("--stolen", type=float, default=0, help="share of every host's time")
    parser.add_argument("--hops", choices=HOPS, default="measured")
    parser.add_argument("--losses", type=int, default=7)
    parser.add_argument("--after", type=float, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    args = parser.parse_args()
    args.warm, args.shards = light_cell.scenes.WARM_S, 1
    silences.READ_S *= (args.of - 1) / (args.rings - 1)
    outbox.GATEWAY_S *= max(1, (args.of - 8) / max(1, args.gateways - 8))
    gc.disable()
    stalls = {"pause_ms": 15, "pauses_per_s": args.stolen / 0.015} if args.stolen else {}
    shape = Shape(wire_us=13.7, check_order=False, **HOPS[args.hops], **stalls)
    cell = Cell(args, shape, ChatTraffic(args.seed, MIXES["chat"]))
    cell.run(args.warm)
    note_replays()
    for case in args.cases:
        with FORK.Pool(args.processes, maxtasksperchild=1) as pool:
            jobs = [(case, number) for number in range(args.losses)]
            show(case, [result[1:] for result in pool.imap(play, jobs)])


if __name__ == "__main__":
    main()
