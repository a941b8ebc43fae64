"""A lost host in simulated time, with the real gateway, head and agent cores, and the real mirror.

    python -m bench.simulated_loss chat:3000 chat+second:3000 agents:60 --seeds 3

A case is a workload of `simulated_reload`, and its load. With `second`, another host is lost 30 s
after the first has returned, and its stages must be loaded. The takeover itself is not simulated:
the ring stands still for as long as a real one takes, and then holds only what was mirrored.
With `noisy`, each host stops for 15 ms twice a second.
"""

import argparse
import math
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec.structs import replace

from bench.simulated_reload import HOPS, World, agents, chat
from ringserve.host.agent.hosted import HostedRing
from ringserve.proof.bench.scenarios import BACK_FOR_S, REBOOT_S
from ringserve.proof.bench.score import RECOVERED_SHARE, TROUBLE_SPAN_S
from ringserve.proof.bench.workloads import LONG_PROFILE
from ringserve.protocol.control import Current
from ringserve.protocol.mirror import PLACED
from ringserve.protocol.plan.schema import Limits
from ringserve.rows import BLOCK_ROWS, STAMP
from tests.schedule.model_ring import Shape

WARM_UP_S = {"chat": 75, "agents": 185}
TAKEOVER_S = 2.0
TAKEOVER_WITH_LOAD_S = 12.0
WINDOW_S = 90
TAIL_S = 5
HEARTBEAT_S = 0.25
HOST_BLOCK_BYTES = 65536 * BLOCK_ROWS


class LossyWorld(World):
    """Its standby takes every copy that the head orders."""

    def __init__(self, shape, seed):
        super().__init__(shape, seed)
        self.standbys, self.image = ["spare"], {}
        self._copy()

    def _copy(self):
        head = self.head(1)
        for order in head.copy_orders(self.standbys, self.now):
            for block, place in np.frombuffer(order.blocks, PLACED).tolist():
                self.image[place] = block, head.work.cache.writers[block]
            ring_bytes = HOST_BLOCK_BYTES * len(self.cores)
            answer = replace(order, ring_bytes=ring_bytes, host_bytes=HOST_BLOCK_BYTES)
            head._service.mirrors.answered([answer])
        self.after(HEARTBEAT_S, self._copy)

    def lose_host(self, takeover_s):
        """Return the streams' rows, and the time that those not mirrored take at top speed."""
        head = self.head(1)
        cache = head.work.cache
        stamps = np.zeros(len(cache.writers), STAMP)
        for block, writer in self.image.values():
            if block in cache._keys and cache.writers[block] == writer:
                parent = cache._parents[block]
                link = int.from_bytes(cache._keys.get(parent, b"")[:8], "little")
                stamps[block] = cache._keys[block], link, parent, writer
        HostedRing.stamps = lambda *_: stamps
        streams = [each for each in head.work.sessions.values() if each.ending.count]
        is_held = stamps != np.zeros((), STAMP)
        held = [BLOCK_ROWS * np.cumprod(is_held[e.blocks]).sum() for e in streams]
        rows = [len(each.tokens) for each in streams]
        self.standbys, self.image = [], {}
        self._spilled.clear()
        self.pause("h3", takeover_s)
        head._close_epoch()
        for second in range(math.ceil(takeover_s)):
            word = Current(self.now + second, (head.id,))
            self.after(second, self._tell, "from_loader", word)
        return {
            "live_krows": sum(rows) / 1000,
            "mirrored_krows": sum(held) / 1000,
            "image_krows": np.count_nonzero(is_held) * BLOCK_ROWS / 1000,
            "replay_s": sum(map(head.work.capacity.recompute_s, held, rows)),
        }


def run(case, seed):
    workload, *options, level = case.replace(":", "+").split("+")
    costs = LONG_PROFILE["stand_in"] if workload == "agents" else {}
    limits = Limits(**LONG_PROFILE["limits"])
    hops = HOPS["usual"] | {"pause_ms": 15 * ("noisy" in options)}
    shape = Shape(wire_us=13.7, check_order=False, limits=limits, **costs, **hops)
    world = LossyWorld(shape, seed)
    {"chat": chat, "agents": agents}[workload](world, seed, int(level))
    world.run(WARM_UP_S[workload])
    if "second" in options:
        world.lose_host(TAKEOVER_S)
        world.run(REBOOT_S)
        world.standbys = ["returned"]
        world.run(BACK_FOR_S)
    at = world.now
    met = [each for each in world.exchanges if 0 < each.count < each.answer]
    lost = world.lose_host(TAKEOVER_WITH_LOAD_S if "second" in options else TAKEOVER_S)
    world.run(WINDOW_S + TAIL_S)
    return lost | score(world, met, at)


def score(world, met, at):
    scored = [each for each in world.exchanges if at <= each.arrived < at + WINDOW_S]
    spans = defaultdict(list)
    for each in scored:
        due = each.arrived + 2 + each.prompt / 4000
        may_be_good = not (each.count or each.refused or world.now > due)
        spans[(each.arrived - at) // TROUBLE_SPAN_S].append(each.good or may_be_good)
    troubled = [n + 1 for n, good in spans.items() if statistics.mean(good) < RECOVERED_SHARE]
    served = [each for each in scored if each.count]
    return {
        "gap_p50_s": statistics.median(each.longest_gap for each in met),
        "gap_p99_s": np.quantile([each.longest_gap for each in met], 0.99, method="higher"),
        "trouble_s": max(troubled, default=0) * TROUBLE_SPAN_S,
        "good": 100 * statistics.mean(good for each in spans.values() for good in each),
        "late": sum(each.late for each in served),
        "gappy": sum(not (each.good or each.late) for each in served),
        "refused": sum(each.refused for each in scored),
    }


def main(run=run):
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=3)
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(args.processes, max_tasks_per_child=1) as pool:
        jobs = {(case, seed): pool.submit(run, case, seed) for case in args.cases for seed in seeds}
        for name, job in jobs.items():
            print(*name, *(f"{key} {value:.1f}" for key, value in job.result().items()), flush=True)


if __name__ == "__main__":
    main()
