"""A throw-away cluster under watch and under recorded traffic, from its start to its verdict."""

import json
from collections.abc import Sequence
from random import Random

from ringserve.proof.check import Verdict, check
from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import PlanFile
from ringserve.proof.traffic import Traffic
from ringserve.proof.watch import Watch, settle, usage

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
            path = cluster.root / "api-keys.toml"
            path.write_text("".join(f"{t} = {json.dumps(k)}\n" for t, k in self.api_keys.items()))
            options = (*options, "--api-keys", path)
        cluster.up(plan, *options)
        self._watch = Watch(cluster)
        self.traffic = Traffic(
            cluster.gateways, plan.name, cluster.history, seed=seed, api_keys=self.api_keys
        )

    def conclude(self) -> Verdict:
        """With every fault healed: end the traffic, wait for rest, ask for usage, and judge."""
        self.traffic.finish()
        settle(self.cluster)
        usage(self.cluster)
        exchanges = self.traffic.exchanges
        answered = [exchange for exchange in exchanges if exchange.chunks]
        # The slowest requests are those that met a fault.
        slowest = sorted(answered, key=lambda each: each.at - each.ended_at)[: REQUESTS_ASKED // 2]
        others = self._random.sample(answered, min(len(answered), REQUESTS_ASKED // 2))
        for exchange in slowest + others:
            usage(self.cluster, exchange.completion)
        return check(self.cluster.events())

    def close(self) -> None:
        self.traffic.close()
        self._watch.stop()
