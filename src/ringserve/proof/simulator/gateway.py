"""A gateway's shell. Its clients call it directly, and it writes their exchanges to the history."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from ringserve.backends.registry import backend_named
from ringserve.gateway import core
from ringserve.gateway import instructions as do
from ringserve.gateway.api.choices import Line, lines_of
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import Prompt, prepare
from ringserve.gateway.api.request import parse
from ringserve.gateway.api.response import Heading, finish_reason
from ringserve.gateway.api.streams import Position
from ringserve.gateway.conversation import answer_key
from ringserve.gateway.copies import Scope, checked
from ringserve.gateway.requests import Arrival
from ringserve.proof.history import Chunk, Exchange, Outcome
from ringserve.proof.oracle import Body
from ringserve.proof.simulator.network import Dialler
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import EPOCH_S, Args, Process
from ringserve.protocol.control import (
    SILENT_S,
    Assignment,
    Current,
    Load,
    LoaderToGateway,
    Verified,
    Verify,
)
from ringserve.protocol.fence import RingId, written_name
from ringserve.protocol.marks import Mark
from ringserve.protocol.memo import Memos
from ringserve.protocol.sessions import Ended, HeadToGateway, Held, Open
from ringserve.protocol.usage import Delivered, Unjournaled
from ringserve.protocol.weights import Shares


@dataclass
class Call:
    at: float
    body: Body
    tenant: str
    key: str | None
    then: Callable[[Exchange, "Call"], None]
    earlier: "Call | None" = None
    """The broken stream that this call resumes."""
    ring: int = 0
    position: Position | None = None
    """The position that the id of the stream's last event would encode."""
    copy: str = ""
    heading: Heading | None = None
    chunks: list[Chunk] = field(default_factory=list)


class Gateway(Process):
    def __init__(
        self,
        site: Site,
        name: str,
        remembered: Assignment | None = None,
        earlier: "Gateway | None" = None,
    ) -> None:
        super().__init__(site.world, name)
        self.memo: bytes = earlier.memo if earlier else b""
        self.lease_until: float = earlier.lease_until if earlier else -math.inf
        if earlier and self.memo:
            self.follow(earlier)
        self.core = core.Gateway(self.clock, Random(site.world.random.getrandbits(64)), remembered)
        self._memos = Memos(self.memo, partial(setattr, self, "memo"))
        self.mark: Mark | None = None
        self.calls: dict[int, Call] = {}
        self.after_token: Callable[[RingId], None] | None = None
        """Called once, with its ring, soon after a token that is not its stream's last."""
        self._site = site
        self.incarnation = site.world.random.getrandbits(63)
        self._heads: dict[str, Dialler] = {}
        self._loader = Dialler(
            site.network,
            self,
            site.loaders,
            site.hello("gateway", name, self.incarnation, "control"),
            on_open=self._join,
            on_message=self._from_loader,
        )
        self.every(core.TICK_S, self._tick)
        self.on_death[self._die] = None

    def go_on(self, begin_usage: Callable[[float], bool]) -> None:
        memo = self._memos.take_over(self.core.rings.known, self.clock, begin_usage)
        self.world.reached["gateway went on from a memo"] += bool(memo.known)
        self._site.require_news(self.machine, memo.known)
        self._feed(self.core.go_on, self.clock, memo, self.lease_until)

    def _join(self) -> None:
        self._feed(self.core.loader_linked, self.clock, self.machine, self.mark)

    def _from_loader(self, message: LoaderToGateway | Verify | Shares) -> None:
        self._memos.heard(message, self.clock)
        if isinstance(message, Shares):
            return  # The stand-in has no file that a gateway needs.
        if isinstance(message, Verify):
            self._loader.send(Verified(message.question))
            return
        if isinstance(message, Current):
            self.mark = message.mark or self.mark
        self._feed(self.core.from_loader, self.clock, message)

    def call(self, call: Call, hang_up_s: float | None) -> None:
        self.calls[client := next(self._site.numbers)] = call
        if not self.alive:
            self._end(client, "broken")
            return
        call.copy = call.earlier.copy if call.earlier else ""
        ask = replace(parse(msgspec.json.encode(call.body), chat=None), copy=call.copy)
        sent_at = EPOCH_S + self.world.now
        credential = self._site.keys.credential(call.tenant)
        arrival = Arrival(
            client, call.tenant, ask, sent_at, call.key, None, credential, keeps_copy=True
        )
        if call.earlier and (position := call.earlier.position):
            name = position.completion
            copy = checked(Scope("", call.tenant, name.request, name.load_id), call.copy)
            arrival = replace(arrival, key=str(name), position=position, copy=copy)

        def arrive() -> None:
            if hang_up_s is not None:
                self.after(hang_up_s, lambda: self._hang_up(client))
            self._feed(self.core.arrived, self.clock, arrival)

        self.after(0.001, arrive)

    def _hang_up(self, client: int) -> None:
        if client in self.calls:
            self._end(client, "hung_up")
            self._feed(self.core.hung_up, self.clock, client)

    def _die(self, silently: bool) -> None:
        if silently:
            self.memo = b""
        self.count_fences()
        for client in list(self.calls):
            self._end(client, "broken")

    def count_fences(self) -> None:
        tally = self.core.tally
        reached = self.world.reached
        reached["stream replayed"] += tally.replays
        reached["ring left early"] += tally.rings_left_early
        reached["request started over on another generation"] += tally.restarts
        reached["stale tokens refused by a gateway"] += tally.stale_messages
        reached["prompt tokens cached"] += sum(each.cached_tokens for each in tally.models.values())

    def _end(self, client: int, outcome: Outcome, failure: do.Fail | None = None) -> None:
        call = self.calls.pop(client)
        error = failure and failure.error
        rings = self._site.sent_to.get(call.heading.id.request, ()) if call.heading else ()
        exchange = Exchange(
            call.at,
            self.world.now,
            self.machine,
            call.body,
            outcome,
            tuple(call.chunks),
            200 if call.heading else error.status if error else 0,
            call.heading.id.generation if call.heading else None,
            call.tenant,
            call.key,
            error.code if error else "",
            bool(error and error.retry_after_s),
            tuple(sorted(rings)),
        )
        self.world.history.append(exchange)
        if outcome == "complete" and exchange.generation and "messages" in call.body:
            before = [(each["role"], each["content"]) for each in call.body["messages"]]
            answer = answer_key(call.tenant, before, exchange.text, "")
            self.after(0, lambda: self._answered(exchange.generation or 0, answer))
        self.world.reached[f"request {outcome} {exchange.error}".strip()] += 1
        call.then(exchange, call)

    def _answered(self, generation: int, answer: int) -> None:
        self._feed(self.core.answered, self.clock, generation, answer)

    def _tick(self) -> None:
        self._loader.look_around_if_silent(SILENT_S)
        self._feed(self.core.tick, self.clock)

    def _from_head(self, host: str, message: HeadToGateway) -> None:
        if isinstance(message, Ended):
            self.world.reached[f"session {message.reason}"] += 1
        elif isinstance(message, Held):
            self.world.reached["stream taken up by another gateway"] += 1
        self._feed(self.core.from_head, self.clock, host, message)

    def _head_linked(self, host: str) -> None:
        if self._memos.since:
            self._heads[host].send(Unjournaled(self._memos.since))
        self._feed(self.core.head_linked, self.clock, host)

    def _drained(self, host: str) -> None:
        self._feed(self.core.head_drained, self.clock, host)

    def _dial(self, host: str, address: str | None) -> None:
        if host in self._heads:
            self._heads.pop(host).stop()
        if address:
            hello = self._site.hello("gateway", self.machine, self.incarnation, "sessions")
            self._heads[host] = Dialler(
                self._site.network,
                self,
                [address],
                (hello, host, None),
                on_open=partial(self._head_linked, host),
                on_message=partial(self._from_head, host),
                on_close=lambda: self._feed(self.core.head_lost, self.clock, host),
            )

    def _load_tokenizer(self, load: Load) -> None:
        tokenizer = backend_named(load.pin.backend).tokenizer(Path(load.plan.model), load.pin)
        self._feed(self.core.tokenizer_loaded, self.clock, load, tokenizer)

    def _tokenize(self, job: do.Tokenize) -> None:
        result: Prompt | ApiError
        try:
            result = prepare(job.ask, job.tokenizer, job.context_tokens, job.request)
        except ApiError as error:
            result = error
        self._feed(self.core.tokenized, self.clock, job.client, job.load_id, result)

    def _text(self, text: do.Text) -> None:
        call = self.calls[text.client]
        heading = call.heading
        assert heading
        tokens = heading.prompt_tokens, heading.cached_tokens, text.tokens
        name = heading.id
        lines = lines_of(text.text) if heading.several else [Line(0, text.text, text.finish, "")]
        for line in lines or [Line(0, "", 0, "")]:
            reason = finish_reason(line.finish) if line.finish else None
            said = line.text, name.generation, str(name), reason, tokens, line.choice
            call.chunks.append(Chunk(self.world.now, *said))
        if text.finish:
            self._end(text.client, "complete")
        else:
            made = text.tokens
            call.copy += text.copy.decode().removeprefix(": copy")
            call.position = Position(name, heading.cached_tokens, call.ring, made, made, 0)
            request = self.core.roster.requests.get(text.client)
            if (strike := self.after_token) and request and request.ring and self.world.chance(0.3):
                self.after_token = None
                self.after(0, partial(strike, request.ring.id))

    def _begin(self, order: do.Begin) -> None:
        """A resumed stream is recorded with all that its client had, so that the seam is judged."""
        call = self.calls[order.client]
        call.heading = order.heading
        if call.earlier:
            call.chunks += call.earlier.chunks
            request = self.core.roster.requests.get(order.client)
            took_copy = request and request.arrival.ask.copy and request.attempts > 1
            self.world.reached["stream went on from its copy"] += bool(took_copy)
            self.world.reached["several choices resumed"] += bool(order.heading.several)

    def _note_open(self, order: Open) -> None:
        self._site.sent_to.setdefault(order.request, set()).add(written_name(order.ring.ring))
        self.world.reached["several choices replayed"] += bool(order.choices and order.generated)

    def _feed(self, event: Callable[[*Args], None], *args: *Args) -> None:
        """Give the core an event, and carry out its instructions."""
        requests = self.core.roster.requests.values() if self._site.keys.vary else ()
        before = {each: (each.session, each.made) for each in requests}
        event(*args)
        self.core.check_invariants()
        for request in (*before, *requests):
            session, made = before.get(request, (0, 0))
            has_started = request.session != session or request.made
            if has_started and not made and request.draft:
                model = request.draft.generation.model
                self._site.keys.require_allowed(request.arrival.credential, model)
        orders = self.core.out[:]
        self.core.out.clear()
        for order in orders:
            match order:
                case do.Text():
                    self._site.usage.on_passed(self, order)
                    self._text(order)
                case do.Begin():
                    self._begin(order)
                case do.Placed():
                    self.calls[order.client].ring = order.ring
                case do.Fail(client):
                    self._end(client, "error" if self.calls[client].heading else "refused", order)
                case do.ToHead(host, message) if host in self._heads:
                    if isinstance(message, Open):
                        self._note_open(message)
                    self._heads[host].send(message)
                case do.Drain(host):
                    self.after(0.001, partial(self._drained, host))
                case do.ToLoader(message):
                    self._memos.note(self.core.rings.in_force)
                    self.lease_until = self.core.rings.lease_until
                    self._site.confirmed[self.machine] = self.core.rings.in_force
                    self._loader.send(message)
                case do.Dial(host, address):
                    self._dial(host, address)
                case do.Passed():
                    self._site.usage.on_passed(self, order)
                    if (order.is_last or order.is_early) and order.head in self._heads:
                        self._heads[order.head].send(Delivered(order.delivery))
                case do.Tokenize():
                    self.after(0.001, partial(self._tokenize, order))
                case do.LoadTokenizer(load):
                    delay_s = self.world.random.choice([0.001, 0.7])
                    self.after(delay_s, partial(self._load_tokenizer, load))
