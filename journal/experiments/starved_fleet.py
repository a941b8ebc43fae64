"""A fleet on four cores is overloaded and starved, reloads, and loses a host. Then the load lifts.

It needs `ring.py` and `traffic.py` of the 0.8.0 stress finds on PYTHONPATH, and RINGSERVE.
"""

import os
import signal

from ring import Cluster, log, now, outcomes, run, sleep, until
from traffic import Chats, between, end, hogs, is_good, timeline


async def main():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-1])
    rings = {f"r{i}": [f"h{i}a", f"h{i}b", f"h{i}c"] for i in range(10)}
    async with Cluster(rings, layers=8, gateways=2, standby=["s1", "s2", "s3"]) as cluster:
        loops = []
        for _ in range(150):
            loops += hogs(cluster, 1)
            loops[-1].send_signal(signal.SIGSTOP)
        plan = cluster.plan(2)
        os.sched_setaffinity(0, cores[-1:])
        chats = Chats(cluster, 2, prompt=400, answer=200, turns=1)
        await sleep(20)
        chats.rate = 25
        for each in loops:
            each.send_signal(signal.SIGCONT)
        await sleep(15)
        loading = cluster.background(cluster.command("load", plan, within_s=400))
        await sleep(20)
        cluster.signal("h0b", signal.SIGKILL, whole_host=True)
        log("killed h0b")
        await sleep(25)
        end(loops)
        chats.rate, ended_at = 2, now()
        log("lifted", cluster.messages("loader", "moved ring"))
        await sleep(110)
        chats.rate, stopped_at = 0, now()
        await until(lambda: all(each.end for each in chats.asks), 40)
        timeline(chats.asks)
        moves = cluster.messages("loader", "moved ring")
        log(moves, loading.done() and loading.result(), await cluster.problems())
        cut = [each for each in chats.asks if each.tokens and each.end != "ok"]
        last = between(chats.asks, stopped_at - 30)
        wrong = [each for each in moves if "ring r0 " not in each]
        good = sum(map(is_good, last))
        return bool(cut or wrong or good < 0.8 * len(last)), (
            f"{len(wrong)} moves of sound rings; begun answers cut: {outcomes(cut)}; "
            f"the crowd: {outcomes(between(chats.asks, 0, ended_at))}; "
            f"{good} of the last {len(last)} good"
        )


run(main)
