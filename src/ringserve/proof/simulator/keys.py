"""The keys file, which the operator keeps changing in one run in ten. Nothing starts against it."""

from functools import partial
from random import Random

from ringserve.gateway.grants import Credential, Grant
from ringserve.proof.simulator.world import World
from ringserve.protocol.sessions import Share

TENANTS = "ab"
MEAN_GAP_S = 1.0


class Keys:
    def __init__(self, world: World) -> None:
        self.vary = False
        self._world = world
        self._random = Random(f"keys {world.seed}")
        self._keys = dict.fromkeys(TENANTS, 0)
        self._grants: dict[str, Grant] = {}
        self._names: list[str] = []

    def credential(self, tenant: str) -> Credential:
        """That of the tenant's present key."""
        return partial(self._grant, tenant, self._keys[tenant])

    def start(self, names: list[str]) -> None:
        """`names` are the models."""
        if self.vary:
            self._names = names
            self._change()

    def stop(self) -> None:
        self._names = []
        self._grants.clear()

    def require_allowed(self, credential: Credential, model: str) -> None:
        grant = credential()
        self._world.require(grant is not None, "a request started under a revoked key")
        self._world.require(bool(grant and grant.allows(model)), "a forbidden model was asked")

    def _grant(self, tenant: str, key: int) -> Grant | None:
        return self._grants.get(tenant, Grant()) if key == self._keys[tenant] else None

    def _change(self) -> None:
        if not self._names:
            return
        pick = self._random.choice
        tenant = pick(TENANTS)
        self._keys[tenant] += pick([0, 0, 1])
        self._grants[tenant] = Grant(
            models=pick([None, None, None, (), (pick(self._names),)]),
            tokens_per_minute=pick([None, None, 60, 600]),
            canaries=pick([False, True]),
            share=Share(pick([0.1, 1, 10]), pick([0, 1, 3]), pick([0, 0, 100])),
        )
        self._world.after(self._random.expovariate(1 / MEAN_GAP_S), self._change)
