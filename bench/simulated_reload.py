"""A whole reload in simulated time, with the real gateway, head and agent cores.

    python -m bench.simulated_reload chat:4000,4600 chat+steady:4600 agents:60 --seeds 3

Stages and links are the model of `tests/schedule/model_ring.py`. A case is a workload, any of the
words below, and its loads: output tokens a second for `chat`, and how many for `agents`.

    steady     no reload
    unlimited  requests have no `max_tokens`, so nobody knows how long an answer will be
    borrow     devices of 73 GB, so that the generations share one cache's room
    long       attention costs what it does in the long profile, on such devices, as for `agents`
    knee       an H200's floor: a step costs the same up to 180 rows
    flex       20 closed loops of flex work run beside it
    tenants    conversations are of 1,200 tenants, of which the k-th has a share of 1/k
    busy       other work takes the head's thread for 3 ms at a time, and a third of the time
    coarse     each stage has one layer that takes as long as eight
    stalled    each host stops for 15 ms at random, 9% of the time
    quick      hops of 0.1 ms in place of 0.4
    slow       hops of 0.8 ms, with more jitter
    measured   hops, and a head that takes time to think, as timed on shaped hosts with 8 cores

With `TRACE=FILE` in the environment, `chat` replays that trace. For `STEPS`, see `reload_trace`.
Requests are scored from the load command until 30 s after the old generation has been retired.
"""

import argparse
import itertools
import math
import os
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from bench import reload_trace
from ringserve.gateway import instructions as do
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import Ask
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.core import TICK_S, Gateway
from ringserve.gateway.requests import Arrival
from ringserve.proof.bench.trace import TraceTraffic
from ringserve.proof.bench.traffic import Agent, ChatTraffic
from ringserve.proof.bench.workloads import LONG_PROFILE
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import (
    AssignedLoad,
    Assignment,
    Current,
    GatewayStatus,
    Load,
    RingState,
)
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.plan.schema import Limits, Plan
from ringserve.protocol.sessions import Open, Tokens
from tests.schedule.model_ring import ModelRing, Shape

WARM_UP_S = {"chat": 120, "agents": 45}
TAIL_S = {"chat": 15, "agents": 30}
LOAD_S = 19
AFTER_S = 30
STEADY_S = {"chat": 300, "agents": 120 - AFTER_S}
GIVE_UP_S = 600
HOPS = {
    "usual": {"hop_ms": 0.4, "jitter_ms": 0.15},
    "quick": {"hop_ms": 0.1, "jitter_ms": 0.03, "handover_ms": 0.05, "flag_ms": 0.02},
    "slow": {"hop_ms": 0.8, "jitter_ms": 0.4, "handover_ms": 0.5, "flag_ms": 0.2},
    "measured": {"hop_ms": 0.4, "jitter_ms": 0.3, "tick_ms": 6, "token_us": 30},
}
KNEE = {"batch_ms": 0.675, "row_us": 3.75, "knee_rows": 180}
COARSE = {"layers": (1,) * 12, "batch_ms": 8, "row_us": 40}
ANSWER_WORD = " 000000"
"""Every token that the model ring makes is 0."""


class HexTokenizer:
    """Gives the stand-in's count of tokens for the benchmark's text, many times faster."""

    random_seed, has_chat, features = False, True, None

    def ids(self, ids):
        return ids

    def text(self, text):
        return range(len(text) // len(ANSWER_WORD))  # Only to count the tokens of a long chat.

    def chat(self, messages):
        text = "".join(f"ffffff{content}" for _, content in [*messages, ("assistant", "")])
        try:
            return np.frombuffer(bytes.fromhex(text), np.uint8).reshape(-1, 3) @ (1, 256, 65536)
        except ValueError:
            return list(text.encode())  # A trial is in plain words.


@dataclass(eq=False)
class Exchange:
    arrived: float
    prompt: int
    answer: int
    then: object
    flex: bool = False
    count: int = 0
    cached: int = 0
    generation: int = 0
    first: float = math.inf
    last: float = math.inf
    longest_gap: float = 0
    refused: bool = False

    @property
    def late(self):
        return self.first > self.arrived + 2 + self.prompt / 4000

    @property
    def good(self):
        if self.refused or self.late or self.longest_gap > 2:
            return False
        return self.last - self.first <= 0.2 * (self.count - 1) + 1e-9


class World(ModelRing):
    """One ring behind one gateway. It plays the clients and the loader."""

    def __init__(self, shape, seed, unlimited=False):
        self.gateway = None
        self.states, self.sequence = {}, 0
        self.exchanges, self.unlimited = [], unlimited
        self.retired_at = math.inf
        super().__init__(shape, seed)
        self.gateway = Gateway(self.now, Random(seed))
        self._assign()
        self._tick_gateway()
        self.run(1)

    # The loader

    def load(self, generation):
        plan = Plan("model", "/model", (self.ring,), limits=self.shape.limits)
        self.loads[generation] = Load(generation, generation, plan, self.shape.pin(generation))
        self.states[generation] = RingState.PLACING if self.states else RingState.SERVING
        self._assign()

    def _assign(self):
        self.sequence += 1
        loads = tuple(
            AssignedLoad(
                self.loads[number],
                {"ring": state},
                on_trial=frozenset(["ring"] * (state == RingState.PLACING)),
            )
            for number, state in self.states.items()
        )
        retired = Tombstones(tuple((n, n) for n in self.loads.keys() - self.states.keys()))
        assignment = Assignment(1, self.sequence, max(self.loads), loads, retired, {"h0": "h0:1"})
        assignment = SIGNER.sign(assignment)
        if self.gateway:
            self._tell("from_loader", Current(self.now, lease_s=86_400))
            self._tell("from_loader", assignment)
        for host in self.cores:
            self._call(host, "assign", assignment)

    def _hear_status(self, status):
        if self.states.get(2) == RingState.PLACING and any(each.answer for each in status.trials):
            self.states = {1: RingState.DRAINING, 2: RingState.SERVING}
            self._assign()
        elif self._has_drained() and self.states.pop(1, None):
            self.retired_at = self.now
            self._assign()

    def _has_drained(self):
        return any(view.report.drained for view in self.gateway.rings.views.values())

    # The gateway's shell

    def _tick_gateway(self):
        self._tell("tick")
        self.after(TICK_S, self._tick_gateway)

    def _deliver(self, message):
        if self.gateway:
            self.after(0, self._from_head, message)

    def _from_head(self, message):
        view = self.gateway.rings.views.get(message.ring)
        for session, index, *_ in message.tokens if view and isinstance(message, Tokens) else ():
            if request := view.sessions.get(session):
                exchange = self.exchanges[request.arrival.client]
                exchange.first = min(exchange.first, self.now)
                exchange.longest_gap = max(exchange.longest_gap, self.now - exchange.last)
                exchange.count, exchange.last = index + 1, self.now
        self._tell("from_head", "h0", message)

    def _to_head(self, message):
        if self.unlimited and isinstance(message, Open) and message.purpose == "client":
            # The head ends the answer where the model would have. The gateway never learns of it.
            request = self.gateway.rings.views[message.ring].sessions[message.session]
            tokens = self.exchanges[request.arrival.client].answer
            message = replace(message, options=replace(message.options, max_tokens=tokens))
        self.after(0, self._call, "h0", "from_gateway", 0, message)

    def _tell(self, event, *arguments):
        getattr(self.gateway, event)(self.now, *arguments)
        orders = self.gateway.out[:]
        self.gateway.out.clear()
        for order in orders:
            match order:
                case do.ToHead(_, message):
                    self._to_head(message)
                case do.Begin(client, heading):
                    self.exchanges[client].cached = heading.cached_tokens
                    self.exchanges[client].generation = heading.id.generation
                case do.Text(client, finish=finish) if finish:
                    self.after(0, self.exchanges[client].then, ANSWER_WORD * order.tokens)
                case do.Fail(client):
                    self.exchanges[client].refused = True
                    self.after(0, self.exchanges[client].then, "")
                case do.Tokenize(client, load_id, ask, tokenizer, context, request):
                    prompt = prepare(ask, tokenizer, context, request)
                    self.after(0, self._tell, "tokenized", client, load_id, prompt)
                case do.Drain(host):
                    self.after(0.001, self._tell, "head_drained", host)
                case do.Dial(host, address) if address:
                    self.after(0, self._tell, "head_linked", host)
                case do.LoadTokenizer(load):
                    self.after(0, self._tell, "tokenizer_loaded", load, HexTokenizer())
                case do.ToLoader(GatewayStatus() as status):
                    self.after(0.01, self._hear_status, status)

    # Clients

    def say(self, history, text, tokens, then, tenant="", flex=False):
        """Send one turn, and call `then` with the history that follows its answer."""
        messages = (*history, ("user", text))
        rows = 1 + sum(1 + (len(content) + 1) // len(ANSWER_WORD) for _, content in messages)
        ask = Ask(messages, max_tokens=None if self.unlimited else tokens, stream=True, flex=flex)
        arrival = Arrival(len(self.exchanges), tenant, ask, self.now)

        def answered(said):
            self.gateway.router.canaries.note(answer_key(tenant, messages, said, ""), 1)
            then((*messages, ("assistant", said)))

        self.exchanges.append(Exchange(self.now, rows, tokens, answered, flex))
        self._tell("arrived", arrival)


def chat(world, seed, tokens_per_s, tenants=1):
    trace = os.environ.get("TRACE")
    traffic = TraceTraffic(seed, Path(trace)) if trace else ChatTraffic(seed)
    arrivals, began = enumerate(traffic.arrivals(tokens_per_s)), world.now

    draws, shares = Random(seed), [*itertools.accumulate(1 / (k + 1) for k in range(tenants))]

    def go_on(history, turns, tenant):
        if turns:
            turn = turns[0].user, turns[0].answer_tokens, lambda it: go_on(it, turns[1:], tenant)
            world.after(turns[0].pause_s, world.say, history, *turn, tenant)

    def start():
        number, at = next(arrivals)
        conversation = traffic.conversation(number)
        [tenant] = draws.choices(range(tenants), cum_weights=shares)
        go_on((("system", conversation.system),), conversation.turns, str(tenant or ""))
        world.after(began + at - world.now, start)

    start()


def flex_loop(world, draws):
    text = " ".join(draws.randbytes(3).hex() for _ in range(draws.randint(128, 384)))
    again = lambda _: world.after(0.1, flex_loop, world, draws)  # noqa: E731
    world.say((), text, draws.randint(64, 192), again, "flex", True)


def distract(world):
    world.pause("h0", 0.003)
    world.after(0.003 + world.rng.expovariate(1 / 0.006), distract, world)


def agents(world, seed, count):
    """Read the first contexts two at a time, and then set all agents going."""
    unread, read = [Agent(seed, number) for number in range(count)], []

    def read_next():
        if unread:
            agent = unread.pop(0)
            history = (("system", agent.system),)
            world.say(history, agent.first.user, 1, lambda after: has_read(agent, after))

    def has_read(agent, history):
        if history[-1][1]:
            read.append((agent, history))
        else:
            unread.insert(0, agent)
        world.after(0 if history[-1][1] else 1, read_next)

    def go_on(agent, history):
        turn = agent.next_turn()
        said = history[:1] if turn.restarts else history, turn.user, turn.answer_tokens
        world.after(turn.pause_s, world.say, *said, lambda after: go_on(agent, after))

    read_next()
    read_next()
    while len(read) < count:
        world.run(1)
    for each in read:
        go_on(*each)


def run(case, level, seed, make_world=World):
    workload, *options = case.split("+")
    if folder := os.environ.get("STEPS"):
        reload_trace.patch(folder)
    hops = HOPS[next((word for word in options if word in HOPS), "usual")]
    hops = hops | {"tick_ms": 0} if "busy" in options else hops  # Pauses must not overlap.
    costs = {"device_gb": 73 * ("borrow" in options)}
    costs |= LONG_PROFILE["stand_in"] if workload == "agents" or "long" in options else {}
    costs |= KNEE if "knee" in options else {}
    costs |= COARSE if "coarse" in options else {}
    costs |= {"pause_ms": 15, "pauses_per_s": 6.3} if "stalled" in options else {}
    limits = Limits(**LONG_PROFILE["limits"])
    shape = Shape(wire_us=13.7, check_order=False, limits=limits, **costs, **hops)
    world = make_world(shape, seed, "unlimited" in options)
    if workload == "chat":
        chat(world, seed, level, 1200 if "tenants" in options else 1)
    else:
        agents(world, seed, level)
    for number in range(20 * ("flex" in options)):
        flex_loop(world, Random(f"{seed} {number}"))
    if "busy" in options:
        distract(world)
    world.run(WARM_UP_S[workload])
    began = world.now
    if "steady" in options:
        world.retired_at = began + STEADY_S[workload]
    else:
        world.after(LOAD_S, world.load, 2)
    while world.now < min(world.retired_at, began + GIVE_UP_S) + AFTER_S:
        world.run(1)
    ended = world.now
    world.run(TAIL_S[workload])  # An answer that still runs then is judged on what it has.
    return score(world, began, ended)


def score(world, began, ended):
    scored = [each for each in world.exchanges if began <= each.arrived < ended and not each.flex]
    seconds = defaultdict(list)
    for each in scored:
        seconds[int(each.arrived - began)].append(each.good)
    worst, worst_at = min(
        (statistics.mean([good for s in range(at, at + 10) for good in seconds[s]] or [1]), at)
        for at in range(int(ended - began) - 9)
    )
    served = [each for each in scored if each.count]
    return {
        "offered": sum(each.answer for each in scored) / (ended - began),
        "good": 100 * statistics.mean(each.good for each in scored),
        "worst_10s": 100 * worst,
        "worst_at_s": worst_at,
        "long_good": 100 * statistics.mean(each.good for each in scored if each.prompt > 2000),
        "late": sum(each.late for each in served),
        "gappy": sum(not (each.good or each.late) for each in served),
        "refused": sum(each.refused for each in scored),
        "first_p50_ms": 1000 * statistics.median(each.first - each.arrived for each in served),
        "first_p99_s": np.quantile([each.first - each.arrived for each in served], 0.99),
        "reload_s": ended - began - AFTER_S,
        "read_krows": sum(each.prompt - each.cached for each in served) / 1000,
    }


def main(run=run):
    parser = argparse.ArgumentParser(usage=__doc__.replace("%", "%%"))
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=3)
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    split = (case.split(":") for case in args.cases)
    cases = [(case, int(level)) for case, levels in split for level in levels.split(",")]
    with ProcessPoolExecutor(args.processes, max_tasks_per_child=1) as pool:
        jobs = iter([pool.submit(run, *case, seed) for case in cases for seed in seeds])
        for case, level in cases:
            runs = [job.result() for job in itertools.islice(jobs, len(seeds))]
            means = (f"{key} {statistics.mean(r[key] for r in runs):.1f}" for key in runs[0])
            each = (f"{r['good']:.1f}/{r['worst_10s']:.0f}/{r['reload_s']:.0f}s" for r in runs)
            print(f"{case}:{level}", *means, "|", *each, flush=True)


if __name__ == "__main__":
    main()
