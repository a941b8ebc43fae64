"""One model ring of 73 GB devices gets a burst of its draining generation's replays, in a reload.

python -m journal.experiments.replay_burst TOKENS_PER_S TENANTS SEED REPLAYS[+module.NAME=VALUE] ...
"""

import importlib
import multiprocessing
import sys
from array import array
from itertools import accumulate
from random import Random

import numpy as np
from msgspec.structs import replace

from bench.simulated_reload import HOPS, World, chat
from ringserve.backends.answer import Options
from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.protocol.sessions import Open, Tokens
from tests.schedule.model_ring import Shape

WARM_S, AFTER_SWITCH_S, WATCHED_S = 60, 30, 30


def tenant(random):
    return f"t{random.choices(range(len(WEIGHTS)), cum_weights=WEIGHTS)[0]}"


class Ring(World):
    def __init__(self, *arguments):
        self.firsts, self.gaps = {}, {}
        super().__init__(*arguments)
        self.gateway.router.canaries.was_written = lambda _: True  # By any tenant.

    def _tell(self, event, *arguments):
        if event == "arrived":
            opening = arguments[0].ask.messages[1][1]
            arguments = [replace(arguments[0], tenant=tenant(Random(opening)))]
        super()._tell(event, *arguments)

    def _deliver(self, message):
        for session, *_ in message.tokens if isinstance(message, Tokens) else ():
            if session in self.firsts:
                self.firsts[session] = min(self.firsts[session], self.now)
        super()._deliver(message)

    def replay(self, number, random, traffic):
        """A stream is met in proportion to its length, and half way through on average."""
        while True:
            talk = traffic.conversation(random.randrange(10**6))
            turns = talk.turns[: random.randrange(1, 5)]
            if random.random() < turns[-1].answer_tokens / 800:
                break
        answer = max(2, turns[-1].answer_tokens)
        made = random.randrange(1, answer)
        rows = sum(turn.user.count(" ") + turn.answer_tokens for turn in turns) - answer + made
        tokens = array("I", random.randbytes(4 * (rows + talk.system.count(" ")))).tobytes()
        self.firsts[number] = np.inf
        opened = Open(
            self.head(1).id, number, bytes(16), tenant(random), tokens, Options(answer), made
        )
        self._call("h0", "from_gateway", 0, opened)


def play(case):
    count, *words = case.split("+")
    for key, value in (word.split("=") for word in words):
        module, _, constant = key.rpartition(".")
        setattr(importlib.import_module(f"ringserve.{module}"), constant, float(value))
    at, random, report = world.now, Random(seed), world.report(1)
    for number in range(1, int(count) + 1):
        world.after(random.uniform(0, 0.25), world.replay, number, random, ChatTraffic(seed))
    world.run(WATCHED_S)
    waits = np.minimum([*world.firsts.values()], world.now) - at if world.firsts else [0]
    met = [each for each in world.exchanges if each.last > at and each.arrived < world.now - 8]
    print(
        f"{case}: waits p50/90/max {np.percentile(waits, [50, 90, 100]).round(1)};",
        f"others good {np.mean([each.good for each in met]):.1%},",
        f"{sum(each.longest_gap > 2 for each in met)} paused; free rows {report.free_cache_rows}",
    )


rate, tenants, seed = map(int, sys.argv[1:4])
WEIGHTS = [*accumulate(1 / k for k in range(1, tenants + 1))]
shape = Shape(wire_us=13.7, check_order=False, device_gb=73, **HOPS["measured"])
world = Ring(shape, seed)
chat(world, seed, rate)
world.run(WARM_S)
world.load(2)
while world.states[2] != world.states[2].SERVING:
    world.run(0.5)
world.run(AFTER_SWITCH_S)
for case in sys.argv[4:]:
    (fork := multiprocessing.get_context("fork").Process(target=play, args=[case])).start()
    fork.join()
