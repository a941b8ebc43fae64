"""Light rings lose a host and two gateways together, and those gateways' clients resume.

    python -m journal.experiments.lost_gateways --rings 4 lose-host lose-head+nocopy

The words of a case each take one rule away:

    patient   clients wait 10 s for a gateway, and 8 more if the next is lost too, in place of 3
    unasked   the head of a broken ring is not asked for its streams
    plain     a resend queues as a prompt
    nocopy    clients keep no copy
"""

import argparse
import gc
from random import Random

import numpy as np
from msgspec.structs import replace

from bench import light_cell
from bench.light_cell import FORK, Cell, Front
from bench.simulated_reload import HOPS
from ringserve.gateway import instructions as do
from ringserve.gateway import placing, resuming
from ringserve.gateway.api.streams import Position
from ringserve.gateway.copies import Scope, checked
from ringserve.head.schedule.mixes import MIXES
from ringserve.proof.bench.traffic import ChatTraffic
from tests.schedule.model_ring import Shape

AFTER_S = 32


class Resumable(Front):
    def __init__(self, *arguments):
        self.is_lost, self.streams = False, {}
        super().__init__(*arguments)

    def tell(self, event, *arguments):
        if self.is_lost:
            return
        if event == "arrived":
            arguments = [arrival := replace(arguments[0], keeps_copy=True)]
            self.streams[arrival.client] = {"arrival": arrival, "copy": ""}
        getattr(self.core, event)(self.cell.now, *arguments)
        for order in self.core.out:
            match order:
                case do.Placed(client, mark):
                    self.streams[client] |= {"mark": mark, "ring": self._ring_of(client)}
                case do.Begin(client, heading):
                    self.streams[client]["heading"] = heading
                case do.Text(client):
                    self.streams[client]["copy"] += order.copy.decode().removeprefix(": copy")
        self.core.nothing = lambda _: None
        super().tell("nothing")

    def _ring_of(self, client):
        request = self.core.roster.requests.get(client)
        return request and request.ring and request.ring.id.ring

    def _time(self, request, text, tokens):
        if tokens > request.tokens:
            super()._time(request, text, tokens)


def resume(entry, stream, words):
    request, heading = entry[0], stream["heading"]
    name = heading.id
    position = Position(name, heading.cached_tokens, stream["mark"], *[request.tokens] * 2, 0)
    pieces = "" if "nocopy" in words else stream["copy"]
    copy = checked(Scope("", "", name.request, name.load_id), pieces)
    gateway = cell.random.choice(cell.gateways)
    gateway.open[client := next(cell.order)] = entry
    more = {"client": client, "key": str(name), "position": position, "copy": copy}
    gateway.tell("arrived", replace(stream["arrival"], **more))


def play(case):
    name, *words = case.split("+")
    if "unasked" in words:
        resuming.GOES_ON_S = 0
    if "plain" in words:
        opening = placing.opening
        placing.opening = lambda *arguments: replace(opening(*arguments), lost_ring=False)
    at, random, victim, both = cell.now, Random(cell.args.seed), cell.plan.rings[0], []
    cell.strike("lose", victim.hosts[0 if name == "lose-head" else 3], 100)
    lost, cell.gateways = cell.gateways[:2], cell.gateways[2:]
    for gateway in lost:
        gateway.is_lost = True
        for client, entry in gateway.open.items():
            if (request := entry[0]).tokens:
                is_unlucky = random.random() < 1 / (len(cell.gateways) + 1)
                wait_s = 10 + 8 * is_unlucky if "patient" in words else 3
                cell.at(request.last + wait_s, resume, entry, gateway.streams[client], words)
                both += [request] * (gateway.streams[client]["ring"] == victim.name)
    while cell.now < at + 4 or any(r.last < at and not r.end for r in both):
        cell.run(cell.now + 1)
        if cell.now > at + AFTER_S:
            break
    cell.run(cell.now + 2)

    def spread(requests):
        pauses = [max(r.longest_gap_s, 0 if r.end else cell.now - r.last) for r in requests]
        return f"{len(pauses)}: p50/99/max {np.percentile(pauses, [50, 99, 100]).round(1)}"

    moved = [r for r in cell.requests if r.moved_at > at and r.longest_gap_from < at + 1]
    only = [r for r in moved if not any(r is entry[0] for g in lost for entry in g.open.values())]
    failed = sum(bool(r.end and r.error) for r in both)
    print(f"{case}: lost both {spread(both)}, {failed} failed; only the ring {spread(only)}")


def main():
    global cell
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--rings", type=int, default=4)
    parser.add_argument("--rate", type=float, default=3200)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.warm, args.shards, args.gateways = light_cell.scenes.WARM_S, 1, args.rings
    light_cell.Front = Resumable
    gc.disable()
    shape = Shape(wire_us=13.7, check_order=False, **HOPS["usual"])
    cell = Cell(args, shape, ChatTraffic(args.seed, MIXES["chat"]))
    cell.run(args.warm)
    with FORK.Pool(1, maxtasksperchild=1) as pool:
        pool.map(play, args.cases, chunksize=1)


if __name__ == "__main__":
    main()
