"""A gateway's core with scripted surroundings: the test plays the clients, heads and loader."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import count
from random import Random

from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.backends.interface import Pin
from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway.api.request import parse
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.core import TICK_S, Gateway
from ringserve.gateway.grants import Grant
from ringserve.gateway.instructions import (
    Announce,
    Begin,
    Dial,
    Drain,
    Fail,
    LoadTokenizer,
    Passed,
    Text,
    ToHead,
    ToLoader,
)
from ringserve.gateway.requests import Arrival
from ringserve.gateway.trials import ANSWER_TOKENS
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import (
    AssignedLoad,
    Assignment,
    Bind,
    Bound,
    Current,
    GatewayStatus,
    Load,
    RingState,
)
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.plan.schema import Limits, Plan, Reload, Ring, Stage
from ringserve.protocol.sessions import Open, RingReport, Tokens
from ringserve.protocol.usage import Delivered, Delivery

WAITING, PLACING, SERVING, DRAINING = (RingState(number) for number in range(4))
LIMITS = Limits()
IDLE = {"rows_per_s": 1e4, "spare_rows_per_s": 1e4, "free_cache_rows": LIMITS.cache_rows}
ALL = Grant()


def ring_id(generation, name):
    return RingId(generation, 1000 + generation, name)


def load(
    generation, *, share=None, resting=(), name="m", drain_s=180, on_trial=(), swap=False, **states
):
    """A load whose ring `a` has its head on host `a`, and so on."""
    rings = tuple(Ring(ring, (Stage(ring, 0, 0),)) for ring in states)
    plan = Plan(
        name, "/model", rings, Reload(strategy="swap" if swap else "overlap", drain_s=drain_s)
    )
    pin = Pin("stand-in", "1", 1, 16384, {})
    described = Load(
        generation, 1000 + generation, plan, pin, share=share, is_sealed=share is not None
    )
    return AssignedLoad(
        described, states, tuple(states), frozenset(resting), on_trial=frozenset(on_trial)
    )


def _is_lookup(instruction):
    message = isinstance(instruction, ToLoader) and instruction.message
    return isinstance(message, Bind) and message.only_looks


@dataclass
class Client:
    number: int
    announced: object = None
    heading: object = None
    text: str = ""
    finish: int = 0
    error: object = None
    counts: list = field(default_factory=list)

    @property
    def code(self):
        return self.error and self.error.code


class Rig:
    def __init__(self, *loads, seed=0, **options):
        self.now = 100.0
        self.core = Gateway(self.now, Random(seed), **options)
        self.clients, self.reports = {}, {}
        self.sent = defaultdict(list)
        """Every instruction or message but the clients', by type."""
        self.links_drain = True
        self.keys_are_free = True
        """Whether each key that is looked up is found free at once."""
        self.tokenizer = StandInTokenizer()
        self._numbers, self._sequence = count(1), count(1)
        if loads:
            self.assign(*loads)

    def call(self, event, *arguments):
        getattr(self.core, event)(self.now, *arguments)
        self.drain()
        self.core.check_invariants()

    def drain(self):
        while self.core.out:
            instruction = self.core.out.pop(0)
            if isinstance(instruction, Announce | Begin | Text | Fail):
                self._tell(self.clients[instruction.client], instruction)
            elif self.keys_are_free and _is_lookup(instruction):
                self.core.from_loader(self.now, Bound(instruction.message.question, b"", 0))
            elif isinstance(instruction, ToHead | ToLoader):
                self.sent[type(instruction.message)].append(instruction.message)
            elif isinstance(instruction, Passed):
                self.sent[Delivery] += [instruction.delivery] * instruction.is_last
                self.sent[Delivered] += [Delivered(instruction.delivery)] * instruction.is_last
            else:
                self.sent[type(instruction)].append(instruction)
                if isinstance(instruction, LoadTokenizer) and self.tokenizer:
                    self.core.tokenizer_loaded(self.now, instruction.load, self.tokenizer)
                elif isinstance(instruction, Drain) and self.links_drain:
                    self.core.head_drained(self.now, instruction.host)
                elif isinstance(instruction, Dial) and instruction.address:
                    self.core.head_linked(self.now, instruction.host)

    def _tell(self, client, instruction):
        assert not client.finish and not client.error, "a request ended twice"
        if isinstance(instruction, Announce):
            assert not client.announced and not client.heading
            client.announced = instruction
        elif isinstance(instruction, Begin):
            assert client.heading is None
            client.heading = instruction.heading
        elif isinstance(instruction, Text):
            assert client.heading
            client.text += instruction.text
            client.finish = instruction.finish
            client.counts.append(instruction.tokens)
        else:
            client.error = instruction.error

    def assign(self, *loads, retired=(), addresses=None, moves=(), rollback=0, models=()):
        """Send an assignment, and have each new ring with stages report that it is healthy."""
        hosts = {ring: f"{ring}:1" for each in loads for ring in each.states}
        highest = max([*retired, *(each.load.generation for each in loads)], default=0)
        tombstones = Tombstones(
            tuple((number, number) for number in retired), moves=frozenset(moves)
        )
        self.call("from_loader", Current(self.now, lease_s=LEASE_S))
        numbers = 1, next(self._sequence), highest
        loads = tuple(
            replace(e, rolled_back=True) if e.load.generation < rollback else e for e in loads
        )
        assignment = Assignment(*numbers, loads, tombstones, addresses or hosts, models=models)
        self.call("from_loader", SIGNER.sign(assignment))
        self.reports = {at: v for at, v in self.reports.items() if at.generation not in retired}
        for each in loads:
            for name, state in each.states.items():
                if state.has_stages and each.load.ring_id(name) not in self.reports:
                    self.report(each.load.generation, name)

    def report(self, generation, name, healthy=True, **figures):
        """Report now, and the same at every tick."""
        ring = ring_id(generation, name)
        self.reports[ring] = RingReport(ring, self.now, healthy, **{**IDLE, **figures})
        self.hear(self.reports[ring])

    def silence(self, generation, name):
        self.reports[ring_id(generation, name)] = None

    def hear(self, message):
        self.call("from_head", message.ring.ring, message)

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for report in filter(None, self.reports.values()):
                self.hear(report)
            self.call("tick")

    def ask(self, *turns, tenant="t", key=None, generation=None, system=None, grant=ALL, **options):
        """Send a chat whose turns alternate between the user and the assistant."""
        number = next(self._numbers)
        roles = ("user", "assistant")
        turns = turns or (f"question {number}",)
        messages = [{"role": roles[at % 2], "content": text} for at, text in enumerate(turns)]
        messages[:0] = [{"role": "system", "content": system}] if system else []
        body = {"model": "m", "messages": messages, "stream": True, "max_tokens": 50, **options}
        ask = parse(json.dumps(body).encode(), chat=True)
        client = self.clients[number] = Client(number)
        credential = grant if callable(grant) else lambda: grant
        self.call("arrived", Arrival(number, tenant, ask, 0.0, key, generation, credential))
        return client

    def answered(self, generation, *turns):
        """The generation has given "answer" as its reply to these turns."""
        before = [(("user", "assistant")[at % 2], text) for at, text in enumerate(turns)]
        self.core.router.canaries.note(answer_key("t", before, "answer", ""), generation)

    @property
    def opens(self):
        return self.sent[Open]

    @property
    def status(self):
        return self.sent[GatewayStatus][-1]

    @property
    def released(self):
        """The leaving rings that the gateway has told the loader it does not need."""
        leaving = (view.id for view in self.core.rings.views.values() if view.leaving)
        return tuple(ring for ring in leaving if ring not in self.status.needed)

    def give(self, opened, index, text=None, finish=0, cached=0, ring=None):
        """Have a session's head send one token."""
        text = b" t%d" % index if text is None else text
        token = opened.session, index, 500 + index, text, finish
        first = {opened.session: cached} if index == opened.generated else {}
        self.hear(Tokens(ring or opened.ring, [token], first))


END = Finish.LENGTH


def begun(rig, tokens=2, **options):
    client = rig.ask(**options)
    opened = rig.opens[-1]
    for index in range(tokens):
        rig.give(opened, index)
    return client, opened


def look_up(rig, generation):
    for look in rig.sent.pop(Bind, ()):
        assert look.only_looks
        rig.call("from_loader", Bound(look.question, look.input_hash, generation))


def answer(rig, opened):
    for index in range(ANSWER_TOKENS):
        rig.give(opened, index, finish=Finish.LENGTH * (index == ANSWER_TOKENS - 1))
