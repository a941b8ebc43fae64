"""A local cluster with recorded traffic and process lists, from its start to the verdict."""

import math
from collections.abc import Sequence
from random import Random

from ringserve.proof.check import Verdict, check
from ringserve.proof.history import now
from ringserve.proof.local import LocalCluster, wait_for
from ringserve.proof.plans import PlanFile
from ringserve.proof.processes import alive
from ringserve.proof.traffic import Traffic
from ringserve.proof.watch import Watch, settle, usage

TRACEBACK = b"Traceback (most recent call last)"
REQUESTS_ASKED = 4
"""How many single requests' usage is asked for, beside the totals."""


class Trial:
    def __init__(
        self,
        cluster: LocalCluster,
        plan: PlanFile,
        *options: object,
        tenants: Sequence[str] = (),
        seed: int = 0,
    ) -> None:
        """Bring the cluster up, with these options for `ringserve up`."""
        self.cluster = cluster
        self._random = Random(seed)
        self.api_keys = {tenant: f"sk-{tenant}-{Random().getrandbits(128):x}" for tenant in tenants}
        if tenants:
            options = (*options, "--api-keys", cluster.write_api_keys(self.api_keys))
        cluster.up(plan, *options)
        self._watch = Watch(cluster.stages, cluster.history)
        self.traffic = Traffic(
            cluster.gateways, plan.name, cluster.history, seed=seed, api_keys=self.api_keys
        )

    def answers(self, count: int = 20, generation: int | None = None) -> None:
        """Wait until this many requests that are sent from now on have been answered."""
        since = now()
        exchanges = self.traffic.exchanges
        first = len(exchanges)

        def enough() -> bool:
            fresh = [e for e in exchanges[first:] if e.at > since and e.outcome == "complete"]
            return sum(generation in (None, each.generation) for each in fresh) >= count

        wait_for(enough, f"{count} answers from generation {generation or 'any'}")

    def conclude(self, details_s: float = math.inf) -> Verdict:
        """With every fault healed: end the traffic, wait for rest, ask for usage, and judge.

        `details_s` is how long the ledger is sure to keep each request's details.
        """
        self.traffic.finish()
        settle(self.cluster)
        usage(self.cluster)
        exchanges = self.traffic.exchanges
        answered = [exchange for exchange in exchanges if exchange.chunks]
        answered = [exchange for exchange in answered if now() - exchange.at < details_s / 2]
        # The slowest requests are those that met a fault.
        slowest = sorted(answered, key=lambda each: each.at - each.ended_at)[: REQUESTS_ASKED // 2]
        others = self._random.sample(answered, min(len(answered), REQUESTS_ASKED // 2))
        for exchange in slowest + others:
            usage(self.cluster, exchange.completion)
        return check(self.cluster.events())

    def crashes(self) -> list[str]:
        """Nodes that died with no fault to blame, and logs that hold a traceback."""
        cluster = self.cluster
        dead = [node for node in cluster.nodes if not node.faults and not alive(node.process)]
        logs = [log for log in sorted(cluster.root.rglob("*.log")) if TRACEBACK in log.read_bytes()]
        return [f"{node.role} {node.name} died by itself" for node in dead] + [
            f"{log} holds a traceback" for log in logs
        ]

    def close(self) -> None:
        self.traffic.close()
        self._watch.stop()
