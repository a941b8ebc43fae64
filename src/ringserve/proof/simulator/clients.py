"""Conversations with the gateways: uneven, with keys, resends, resumed streams and hang-ups."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random

from ringserve.proof.history import Exchange
from ringserve.proof.mix import Mix, text
from ringserve.proof.oracle import Body
from ringserve.proof.simulator.gateway import Call, Gateway
from ringserve.proof.simulator.keys import TENANTS
from ringserve.proof.simulator.world import World

MAX_MESSAGES = 6
RETURNING_SHARE = 0.25
CONTEXTS = 6
CONTEXT_WORDS = 66
"""In that share of runs, most prompts start with one of these, which together outgrow a device."""
FLEX_SHARES = 0, 0, 0.2, 0.7
"""Each run has one of these shares of flex requests."""
Messages = list[dict[str, str]]


class Clients:
    def __init__(
        self, world: World, gateways: dict[str, Gateway], names: list[str], mix: Mix
    ) -> None:
        self.stopped = False
        self.on_call: Callable[[str], object] = lambda gateway: None
        self._world = world
        self._gateways = gateways
        self._names = names
        self._mix = mix
        draw = Random(f"contexts {world.seed}")
        count = CONTEXTS * (draw.random() < RETURNING_SHARE)
        self._contexts = [text(draw, CONTEXT_WORDS) for _ in range(count)]
        self._draw, self._flex_share = draw, draw.choice(FLEX_SHARES)

    def start(self, per_s: float) -> None:
        random = self._world.random
        if not self.stopped:
            for _ in range(random.choice([1] * 15 + [8])):
                self._ask(random.choice(TENANTS), random.choice(self._names), self._opening())
            self._world.after(random.expovariate(per_s), partial(self.start, per_s))

    def _opening(self) -> Messages:
        if self._contexts and self._world.chance(0.8):
            return [{"role": "user", "content": self._world.random.choice(self._contexts)}]
        return self._mix.opening(self._world.random)

    def ask_once(self, model: str, then: Callable[[Exchange], None]) -> None:
        """Send each gateway one plain request."""
        mix = replace(self._mix, several=0)
        for gateway in self._gateways.values():
            body = mix.body(self._world.random, model, mix.opening(self._world.random))
            gateway.call(Call(self._world.now, body, "a", None, lambda got, _: then(got)), None)

    def _ask(self, tenant: str, model: str, messages: Messages) -> None:
        world = self._world
        key = f"key-{world.random.getrandbits(64):x}" if world.chance(self._mix.keyed) else None
        body = self._mix.body(world.random, model, messages)
        if self._draw.random() < self._flex_share:
            body = {**body, "service_tier": "flex"}
        self._send(tenant, messages, body, key)

    def _send(
        self,
        tenant: str,
        messages: Messages,
        body: Body,
        key: str | None,
        earlier: Call | None = None,
    ) -> None:
        world = self._world
        if not self.stopped:
            call = Call(world.now, body, tenant, key, partial(self._ended, messages), earlier)
            hang_up_s = world.random.expovariate(5) if world.chance(self._mix.hung_up) else None
            name, gateway = world.random.choice(list(self._gateways.items()))
            self.on_call(name)
            gateway.call(call, hang_up_s)

    def _ended(self, messages: Messages, exchange: Exchange, call: Call) -> None:
        world = self._world
        mix = self._mix
        tenant = exchange.tenant
        name = exchange.key or exchange.completion
        pause_s = world.random.expovariate(0.5)
        latest = call if call.position else call.earlier
        if latest and exchange.outcome == "broken" and world.chance(0.7):
            world.after(pause_s, partial(self._send, tenant, messages, exchange.body, name, latest))
        elif name and world.chance(0.7 if exchange.outcome == "broken" else mix.resent):
            world.after(pause_s, partial(self._send, tenant, messages, exchange.body, name))
        elif exchange.text and len(messages) < MAX_MESSAGES and world.chance(mix.next_turn):
            said = {"role": "assistant", "content": exchange.text}
            asked = {"role": "user", "content": mix.words(world.random)}
            turn = partial(self._ask, tenant, exchange.body["model"], [*messages, said, asked])
            world.after(pause_s, turn)
