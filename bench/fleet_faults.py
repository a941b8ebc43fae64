"""Reload 1,000 stages under load, with the loader killed mid-way and 5% of the hosts struck.

Half of those hosts are paused for 20 s, and the rest are killed and restarted after it. The history
checker gives the verdict. It needs about 32 cores and 24 GiB.
"""

import argparse
import secrets
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.trial import Trial
from ringserve.protocol.node import raise_file_limit

FAULT_S = 20


def placement(deep):
    """The rings, the model's layers, and the traffic that suits them."""
    if deep:
        hosts = " ".join(f"h{index // 10}" for index in range(1000))
        return [ring("deep", hosts, 1000)], 1000, 30, Mix(prompt=10, answer=4)
    hosts = [f"h{index // 2 % 250}" for index in range(1000)]
    rings = [ring(f"r{n}", " ".join(hosts[12 * n : 12 * n + 12]), 12) for n in range(84)]
    return rings, 12, 300, Mix(pause_s=1)


def play(cluster, deep, seed):
    rings, layers, clients, mix = placement(deep)

    def plan(weights):
        model, delay = cluster.model(weights, layers), {"batch_ms": 1 if deep else 8, "load_s": 3}
        return cluster.plan(*rings, model=model, stand_in=delay, reload={"place_s": 120})

    trial = Trial(cluster, plan(1), "--gateways", 2, tenants=["a", "b", "c"], seed=seed)
    trial.traffic.start_clients(clients, mix)
    trial.answers(clients)
    agents, (loader,) = cluster.role("agent"), cluster.role("loader")
    struck = Random(seed).sample(agents, round(len(agents) / 20))
    paused, killed = struck[::2], struck[1::2]
    began = time.monotonic()
    loading = ThreadPoolExecutor().submit(cluster.load, plan(2))
    wait_for(lambda: any(stage.generation == 2 for stage in cluster.stages()), "new stages")
    cluster.kill(loader)
    for agent in paused:
        cluster.pause(agent)
    for agent in killed:
        cluster.kill(agent)
    cluster.restart(loader)
    time.sleep(FAULT_S)
    for agent in paused:
        cluster.resume(agent)
    for agent in killed:
        cluster.restart(agent)
    loading.result()
    print(f"{len(struck)} hosts struck; the reload took {time.monotonic() - began:.0f} s")
    trial.answers(clients, generation=2)
    verdict, crashes = trial.conclude(), trial.crashes()
    stages = cluster.stages()
    trial.close()
    print(verdict, *crashes, sep="\n")
    print(f"{len(stages)} stages, of generations {sorted({s.generation for s in stages})}")
    return not verdict.violations and not crashes and len(stages) == 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deep", action="store_true", help="one ring instead of 84")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    args = parser.parse_args()
    print(f"seed {args.seed}")
    raise_file_limit()
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(Path(folder))
        try:
            passed = play(cluster, args.deep, args.seed)
        finally:
            left = cluster.down()
    sys.exit(0 if passed and not left else 1)


if __name__ == "__main__":
    main()
