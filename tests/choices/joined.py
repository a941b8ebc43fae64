"""A gateway's core and its replies, joined to a head and real slices. Time is simulated."""

import json
import re
from collections import Counter, defaultdict
from itertools import count
from unittest.mock import Mock

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.gateway.api.request import parse
from ringserve.gateway.arrivals import resuming
from ringserve.gateway.bills import Bills
from ringserve.gateway.grants import Grant
from ringserve.gateway.instructions import Begin, Fail, Passed, Placed, Text, ToHead
from ringserve.gateway.reply import Reply
from ringserve.gateway.requests import Arrival
from ringserve.protocol.sessions import Cancel, GatewayToHead, Open, Resume, Share
from ringserve.usage import record
from ringserve.usage.accounting import Request, claim_of
from tests.gateway.rig import LIMITS, SERVING, Rig, load, ring_id
from tests.head.ring import RING, Pipeline


class Call:
    """A client's connection, which takes `room` writes."""

    def __init__(self, number, body, room):
        self.number, self.body, self.room = number, body, room
        self.data, self.error, self.has_ended = b"", None, False
        self.begin_response = Mock()
        self.current = Mock(headers={}, http_1_0=False)

    @property
    def writable(self):
        return self.room > 0

    def stream(self, data, tokens=0):
        self.data += data
        self.room -= 1

    def end_stream(self, data, tokens=0):
        self.stream(data)
        self.has_ended = True

    @property
    def events(self):
        """The id and the data of each."""
        events = (each.split(b"\n")[-2:] for each in self.data.split(b"\n\n")[:-1])
        return [(name.removeprefix(b"id: "), data.removeprefix(b"data: ")) for name, data in events]

    def copy(self, events):
        """What the client has of the copy after so many events."""
        read = b"\n".join(self.data.split(b"\n\n")[:events]).decode()
        return " ".join(re.findall(r"(?m)^: copy (.*)$", read))

    @property
    def answer(self):
        assert self.has_ended, self.error
        return added_up(self.events) if self.body.get("stream") else json.loads(self.data)


def added_up(events):
    """A stream of completions as a whole answer."""
    *chunks, done = (data for _, data in events)
    assert done == b"[DONE]"
    choices = {}
    for chunk in map(json.loads, chunks):
        for part in chunk["choices"]:
            if (whole := choices.setdefault(part["index"], part)) is not part:
                assert not whole["finish_reason"]
                whole["text"] += part["text"]
                whole["finish_reason"] = part["finish_reason"]
                for column, cells in (part["logprobs"] or {}).items():
                    whole["logprobs"][column] += cells
    return chunk | {"choices": [choices[index] for index in sorted(choices)]}


class Joined(Pipeline):
    def __init__(self, folder, scratch, **limits):
        self.reference = Reference(folder)
        self.deliveries = []
        self.opens = []
        self._replies = {}
        self._numbers = count(1)
        self._seeds = count()
        self._record = scratch / "record"
        self._bills = Bills(self._book, lambda client, tokens: None)
        self._new_gateway()
        super().__init__(3, folder=folder, checks=True, **{"cache_rows": 8192} | limits)

    def expected(self, body):
        body = json.dumps(body).encode()
        return json.loads(answer(self.reference, body, LIMITS.context_tokens, "m"))

    def post(self, body, event_id=None, room=10**9, tenant="t", copy=None, **share):
        call = Call(next(self._numbers), body, room)
        ask = parse(json.dumps(body | {"ringserve_copy": copy}).encode(), chat=None)
        keeps_copy = copy is not None
        grant = Grant(share=Share(**share))
        arrival = Arrival(
            call.number, tenant, ask, 0, credential=lambda: grant, keeps_copy=keeps_copy
        )
        arrival = resuming(arrival, event_id) if event_id else arrival
        self._replies[call.number] = Reply(call, arrival, self._bills, lambda _: True)
        self.gateway.arrived(self.now, arrival)
        self._settle()
        return call

    def whole(self, body, **options):
        call = self.post(body, **options)
        self.run_dry()
        return call.answer

    def read_on(self, call, room):
        call.room = room
        self._replies[call.number].write_on()

    def hang_up(self, call):
        self._bills.cut(call.number, "cancelled")
        self.gateway.hung_up(self.now, call.number)
        self._settle()
        self._bills.sent(call)

    def lose_gateway(self):
        self.head.gateway_left(0)
        self._new_gateway()

    def lose_sessions(self):
        """The gateway's link breaks, so it replays them all."""
        self.gateway.head_lost(self.now, "a")
        self.gateway.head_linked(self.now, "a")
        self.report()

    def report(self):
        self.gateway.from_head(self.now, "a", self._report)
        self._settle()

    def usage(self):
        """What the ledger would count, from a stage's record and the gateway's deliveries."""
        (self._record).write_bytes(record.empty(b""))
        stage = record.Record(self._record)
        stage.add(np.concatenate(self.tables))
        requests = defaultdict(lambda: Request(0, 0, 0))
        for entry in (entries := record.Mapping(self._record).entries)[entries["mark"] > 0]:
            session, start, end = (int(entry[name]) for name in ("session", "start", "mark"))
            requests[entry["request"].tobytes()].learn(session, "r", start, 0, 0, end % 2**32, 0)
        for delivery in self.deliveries:
            requests[delivery.request].claim(claim_of(0, delivery))
        totals = Counter()
        for request in requests.values():
            totals.update({name: amount for (*_, name), amount in request.counts().items()})
        return totals

    @property
    def running(self):
        return self.gateway.answers.requests

    def _new_gateway(self):
        rig = Rig(seed=next(self._seeds))
        rig.tokenizer = self.reference.tokenizer
        rig.assign(load(1, a=SERVING))
        self.gateway, self._report = rig.core, rig.reports[ring_id(1, "a")]

    def _book(self, word):
        self.deliveries += [word.delivery] * word.is_last

    def _pass_on(self, index, step):
        for *_, attached in step.batches:
            self._slices[index].attach(attached)
        super()._pass_on(index, step)

    def _settle(self):
        self._obey()
        super()._settle()
        while self.gateway.out:
            self._obey()
            super()._settle()

    def _deliver(self, message):
        self.gateway.from_head(self.now, "a", replace(message, ring=ring_id(1, "a")))
        self.gateway.check_invariants()

    def _obey(self):
        while self.gateway.out:
            match order := self.gateway.out.pop(0):
                case ToHead(_, message):
                    self._to_head(msgpack.decode(msgpack.encode(message), type=GatewayToHead))
                case Passed():
                    self._bills.made(order)
                case Placed(client, ring):
                    self._replies[client].placed(ring)
                case Begin(client, heading, known):
                    self._replies[client].begin(heading, known)
                case Text(client):
                    (reply := self._replies[client]).add(order)
                    if reply.finished:
                        self._bills.sent(reply.connection)
                case Fail(client, error):
                    self._replies[client].connection.error = error

    def _to_head(self, message):
        match message := replace(message, ring=RING):
            case Open():
                self.opens.append(message)
                self.head.open(0, message, self.now)
            case Resume():
                self.head.resume(0, message)
            case Cancel():
                self.head.cancel(message)
