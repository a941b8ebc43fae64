"""The head's dealings with gateways: it takes their sessions, and turns results into tokens.

The head judges each token before the next row starts, so no row runs past an answer's end.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache

from msgspec.structs import replace

from ringserve.backends.answer import RETRY, Finish
from ringserve.backends.choices import SCORED, Choices
from ringserve.backends.interface import Token
from ringserve.head.admission import Admission
from ringserve.head.cuts import Cuts
from ringserve.head.devices import Devices
from ringserve.head.epoch import Flight
from ringserve.head.group import Followers, Group, has_memory_for, is_over_memory
from ringserve.head.holding import Holding
from ringserve.head.mirroring import Mirrors
from ringserve.head.own_rows import OwnRows
from ringserve.head.rates import Rate
from ringserve.head.session import Priority, Session, Whole
from ringserve.head.states import CLOSED, PREFILLED, State
from ringserve.head.tables import rows_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.sessions import (
    Ended,
    HeadToGateway,
    Held,
    Open,
    Progress,
    Reason,
    Resume,
    Tokens,
)
from ringserve.rows import BLOCK_ROWS, blocks_for

PROGRESS_S = 1.0
RECENT_CONVERSATIONS = 4096
MOST_LEAD_S = 1.2
"""How far ahead of the inter-token target, or behind it, a stream is counted. The most urgent go
first, so a wider range would leave some streams silent for long."""


@dataclass(slots=True)
class Totals:
    """What a head has counted and timed since it started."""

    refused: int = 0
    finished: int = 0
    preempted: int = 0
    """In caches that have since been lost."""
    rows_done: int = 0
    tokens: Rate = field(default_factory=Rate)
    prompt_rows: Rate = field(default_factory=Rate)


class Service:
    """All that the head loses with the stages' KV caches. It outlives epochs."""

    def __init__(
        self,
        ring: RingId,
        limits: Limits,
        work: Work,
        totals: Totals,
        out: list[tuple[int, HeadToGateway]],
    ) -> None:
        self._ring = ring
        self._out = out
        self.limits = limits
        self.work = work
        self.totals = totals
        self.holding = Holding()
        self.cuts = Cuts()
        self._own_rows = OwnRows(work.cache)
        self.mirrors = Mirrors(work.cache)
        self.is_timed = False
        """Whether a heartbeat has brought the stages' costs."""
        self.conversations: OrderedDict[int, int] = OrderedDict()
        """The rows of the most recent ones, by key."""
        self.new_conversations: dict[int, int] = {}
        """Those of them that the gateways have not heard of."""
        self.served_s = 0.0
        """A clock that stops while the ring does, so that a pause makes no prompt overdue."""
        self._admission = Admission(work)
        self._groups: dict[int, Group] = {}
        self._holds_too_much = False
        self._followers = Followers()
        self._for_groups: list[tuple[Session, int, bytes, int]] = []
        """The tokens and scores of a step that are not for a gateway as they are."""
        self._progress_at = 0.0
        self._progress_rows = totals.rows_done

    # Sessions

    def open(self, gateway: int, request: Open, now: float) -> None:
        work = self.work
        work.queues.unserved_s = now - self.served_s  # It may not have ticked yet, or for long.
        if self._find(request.session):
            return
        if self._is_back(request):
            request = replace(request, resumed=True)
        if blocks_for(request.longest) > work.cache.whole_size:
            self._out.append((gateway, Ended(self._ring, request.session, "too_large")))
        elif request.choices:
            self._open_group(gateway, request, request.choices, now)
        elif self._admits(session := work.prepare(gateway, request, self.served_s), now):
            work.add(session)
            self.holding.follow(session)
            self._note_conversation(session)

    def _open_group(self, gateway: int, request: Open, choices: Choices, now: float) -> None:
        group = Group(gateway, request, choices, self.work)
        is_new, most = not (request.resumed or request.generated), request.share.cache_rows
        if is_new and 0 < most <= choices.extra_rows:
            why = f"the prompts have {sum(choices.lengths)} tokens, and your cache_rows is {most}"
            self._tell(group, "too_large", why=f"{why}; send fewer in each request")
        elif is_new and not has_memory_for(request.tenant, self._groups.values()):
            self.totals.refused += not request.flex
            self._tell(group, "overloaded", 1)
        elif group.open(self.served_s, lambda first: self._admits(first, now)):
            self._groups[group.id] = group
            self.holding.follow(group)
            self._pass_on(group, now)  # It may have no row to run.

    def _admits(self, session: Session, now: float) -> bool:
        asked, cuts = session.request, self.cuts
        is_back = self._is_back(asked) and not session.is_flex
        retry_after_s = self._admission.judge(session, self.limits, now)
        is_owed = cuts.is_owed_beside or cuts.is_owed_a_seat(asked.tenant)
        if is_owed and session.refusable and not session.is_flex:
            retry_after_s = retry_after_s or 1
        if retry_after_s and not session.is_under_way:
            if is_back:
                cuts.lacks_seat(asked.tenant, asked.request, self.served_s)
            self._refuse(session, retry_after_s)
            return False
        if is_back:
            cuts.seated(asked.tenant, asked.request)
            session.hasten(min(session.priority, Priority.PREEMPTED))
        if asked.lost_ring:
            session.hasten(Priority.REPLAY)
        session.is_under_way |= is_back or asked.lost_ring
        return True

    def _is_back(self, request: Open) -> bool:
        if request.lost_ring and not request.generated:  # Its place was lost with that ring.
            return not self._has_a_place(request.request)
        return request.transcript is not None and self.keeps_place(request.request)

    def keeps_place(self, request: bytes) -> bool:
        return request in self.cuts and not self._has_a_place(request)

    def _has_a_place(self, request: bytes) -> bool:
        """A stream that awaits a seat keeps its turn, even if another sending begins meanwhile."""
        return self.holding.is_running(request) and not self.cuts.asks(request)

    def _refuse(self, session: Session, retry_after_s: float) -> None:
        self.totals.refused += session.request.purpose == "client" and not session.is_flex
        self._tell(session.whole, "overloaded", retry_after_s)

    def _tell(
        self, session: Whole, reason: Reason, retry_after_s: float = 0, why: str = ""
    ) -> None:
        ended = Ended(self._ring, session.id, reason, retry_after_s, why)
        if reason == "overloaded" and self._is_back(session.request):
            ended = replace(ended, keeps_place=True)
        self._out.append((session.gateway, ended))

    def _find(self, session_id: int) -> Whole | None:
        return self.work.sessions.get(session_id) or self._groups.get(session_id)

    @property
    def is_empty(self) -> bool:
        return not (self.work.sessions or self._groups)

    def _requests(self) -> list[Whole]:
        """A group may outlast its sessions, until all their tokens have left."""
        plain = (each for each in self.work.sessions.values() if not each.group)
        return [*plain, *self._groups.values()]

    def _close(self, session: Whole) -> None:
        if session.state is State.CLOSED:
            return
        if isinstance(session, Session):
            self.work.close(session)
        else:
            self._groups.pop(session.id).close()

    def cancel(self, session_id: int) -> None:
        if session := self._find(session_id):
            if isinstance(session, Session) and session.made:
                self.work.room.forecast.learn(session, cut_short=False)
            if self.holding.cut(session, self.served_s):
                self.cuts.add(session.request.request, self.served_s)
            self._close(session)
            self.make_room()

    def fail(self, session: Session, cause: str, now: float) -> None:
        """End a session's request with an error, as a last stage would."""
        if session.whole.state is State.CLOSED:
            return
        if isinstance(session.group, Group):
            session.group.take(session, 0, cause.encode(), Finish.FAILED)
            self._pass_on(session.group, now)
        else:
            message = failure(self._ring, session.id, session.ending.count, cause)
            self.holding.record(session.gateway, message, self.served_s, now)
            self._out.append((session.gateway, message))
            self._close(session)
        self.make_room()

    def gateway_left(self, gateway: int) -> None:
        self.holding.left(gateway)
        for session in self._requests():
            if session.gateway == gateway and not self.holding.hold(session, self.served_s):
                self._close(session)
        self.make_room()

    def resume(self, gateway: int, request: Resume) -> Held | None:
        """Under its new id, a session is out of reach of whatever its old gateway still says."""
        if self._find(request.session):
            return None
        stream = self.holding.take(request.request, request.session)
        if stream is None:
            return None
        if session := stream.session:
            self._tell(session, "taken_over")
            if isinstance(session, Group):
                self._groups[request.session] = self._groups.pop(session.id)
            else:
                self.work.sessions[request.session] = self.work.sessions.pop(session.id)
            session.id, session.gateway = request.session, gateway
        transcript, cached = bytes(stream.transcript), (stream.cached, stream.cached_by_choice)
        return Held(self._ring, request.session, transcript, stream.finish, *cached)

    def make_room(self) -> None:
        """Find blocks for the streams. A head that has handed over keeps no session without any."""
        work = self.work
        work.allocator.make_room()
        if work.tenants.is_draining:
            flex = (each for each in work.sessions.values() if each.is_flex)
            for whole in _wholes([*flex, *(s for s in work.queues.waiting if not s.started)]):
                self._tell(whole, "lost")
                self._close(whole)

    def end(self) -> None:
        """The cache is lost, so the gateways must replay every session."""
        self.totals.preempted += self.work.allocator.preemptions
        self.work.join(Devices())
        self.work.allowance.leave()
        for session in self._requests():
            self._tell(session, "lost")

    def _note_conversation(self, session: Session) -> None:
        key = session.request.conversation
        if key and not session.request.flex:
            recent = self.conversations
            recent[key] = self.new_conversations[key] = len(session.tokens)
            recent.move_to_end(key)
            if len(recent) > RECENT_CONVERSATIONS:
                self.new_conversations.pop(recent.popitem(last=False)[0], None)

    # Time

    def tick(self, served_s: float, now: float, *, in_flight: bool) -> None:
        self.served_s += served_s
        self.work.tick(self.limits, served_s, self.served_s, now)
        self._admission.tick(self.limits, served_s, now)
        self.cuts.expire(self.served_s)
        self._followers.open_some(self.served_s)
        self.make_room()
        self._holds_too_much = is_over_memory(self._groups.values())
        for group in list(self._groups.values()):
            group.tick(served_s)
            self._pass_on(group, now)
        for session in list(self._admission.overdue(self.limits, self.served_s)):
            if session.state is not State.CLOSED:  # It is if another of its group was overdue.
                self._close(session.whole)
                self._refuse(session, max(1, self.limits.queue_s / 2))
        if abandoned := self.holding.expire(self.served_s, served_s, self.limits.stall_s):
            for whole in abandoned:
                self._close(whole)
            self.make_room()
        self._report_progress(now, in_flight=in_flight)

    def _report_progress(self, now: float, *, in_flight: bool) -> None:
        work = self.work
        if self.served_s < self._progress_at + min(PROGRESS_S, self.limits.stall_s / 4):
            return
        since, self._progress_at = self._progress_at, self.served_s
        # The rows that bring room may all be those of the head before.
        awaits_room = work.handover.predecessor_sessions and not in_flight
        has_moved = self.totals.rows_done != self._progress_rows or awaits_room
        if not has_moved and in_flight:
            return
        self._progress_rows = self.totals.rows_done
        silent: defaultdict[int, list[int]] = defaultdict(list)
        advancing: defaultdict[int, list[int]] = defaultdict(list)
        prefill_s: defaultdict[int, dict[int, float]] = defaultdict(dict)
        # Only so much is ahead of these, so every row that returns brings them nearer.
        long_ago = self.served_s - self.limits.longest_wait_s
        in_line = {
            each for each in work.queues.waiting if each.has_begun and each.silent_since < long_ago
        }
        for session in work.sessions.values():
            # Flex work may wait for any time, while other generations have the devices.
            if session.made == session.progress_mark and (has_moved or session.is_flex):
                whole = session.whole
                silent[whole.gateway].append(whole.id)
                if session.read_at >= since or session in in_line or session.is_flex:
                    advancing[whole.gateway].append(whole.id)
                if session.first_sent_at is not None:
                    prefill_s[whole.gateway].setdefault(whole.id, now - session.first_sent_at)
            session.progress_mark = session.made
        for gateway, ids in silent.items():
            progress = Progress(self._ring, ids, advancing[gateway], prefill_s[gateway])
            self._out.append((gateway, progress))

    # Results

    def returned(self, results: list[tuple[Flight, list[Token]]], now: float) -> None:
        messages: defaultdict[int, Tokens] = defaultdict(lambda: Tokens(self._ring, [], {}))
        outgrown: list[Session] = []
        for flight, tokens in results:
            outgrown += self._settle(flight, tokens, messages, now)
        for gateway, message in messages.items():
            self.holding.record(gateway, message, self.served_s, now)
        self._out += messages.items()
        if self._for_groups:
            self._merge(now)
        for session in _wholes(outgrown) if outgrown else ():
            self._close(session)
            self._tell(session, "too_large")
        self._followers.open_some(self.served_s)
        self.make_room()

    def _merge(self, now: float) -> None:
        groups: dict[Group, None] = {}
        for session, token, text, finish in self._for_groups:
            if isinstance(group := session.group, Group) and group.state is not State.CLOSED:
                groups[group] = None
                group.take(session, token, text, finish)
        self._for_groups.clear()
        for group in groups:
            self._followers.add(group)
            self._pass_on(group, now)

    def _pass_on(self, group: Group, now: float) -> None:
        for message in group.messages(now):
            self.holding.record(group.gateway, message, self.served_s, now)
            self._out.append((group.gateway, message))
            if message.tokens[-1][-1]:
                self._close(group)
        group.limit_leads(self.served_s, ring_is_full=self._holds_too_much)

    def _settle(
        self,
        flight: Flight,
        tokens: list[Token],
        messages: defaultdict[int, Tokens],
        now: float,
    ) -> list[Session]:
        """Take one batch's results. Return the sessions that have outgrown the whole cache."""
        work = self.work
        sampled = iter(tokens)
        outgrown = []
        gap_s = cache(work.regulator.gap_s)
        earliest, latest = now - MOST_LEAD_S, now + MOST_LEAD_S
        most_rows = work.cache.whole_size * BLOCK_ROWS
        made = len(tokens)
        for session, start, end in flight.spans:
            if session.first_sent_at is None:
                session.first_sent_at = flight.sent_at
            if not session.ending.count:
                self._own_rows.ran(session, start, end, self.served_s)
                if end == len(session.tokens):
                    self._own_rows.settle(session)
            if choice := session.choice:
                for position in choice.to_score(start, min(end, len(session.tokens) - 1)):
                    token, text, ends = next(sampled)
                    self._for_groups.append((session, token, text, ends or SCORED))
                    choice.unscored = position + 1
                    made -= 1
            if end < len(session.tokens):
                session.read_at = self.served_s
                work.rows_returned(session, end)
                continue
            token, text, ends = next(sampled)
            if ends == RETRY:
                # The last stage is still compiling this session's grammar. Its row must run again.
                work.rows_returned(session, end - 1)
                work.rewind(session)
                continue
            work.rows_returned(session, end)
            if session.state is CLOSED:
                continue
            session.silent_since = self.served_s
            index = session.ending.count
            finish = session.ending.judge(text, ends)
            if choice:
                self._for_groups.append((session, token, text, finish))
            else:
                message = messages[session.gateway]
                message.tokens.append((session.id, index, token, text, finish))
                if index == session.request.generated:
                    message.cached[session.id] = session.saved
                    message.prefill_s[session.id] = now - session.first_sent_at
            if session.state is PREFILLED or index == session.request.generated:
                self._begin_stream(session, index, now)
            elif finish and now > session.token_due and not session.request.flex:
                work.devices.misses.add(1, now)
            if not earliest <= session.token_due <= latest:
                session.token_due = min(max(session.token_due, earliest), latest)
            session.token_due += gap_s(session.tenant)
            if finish:
                self._finish(session, finish)
            elif end < most_rows:
                work.continue_with(session, token)
            else:
                work.close(session)
                outgrown.append(session)
        if flight.spans:
            rows = rows_of(flight.spans)
            self.totals.rows_done += rows
            self.totals.tokens.add(made, now)
            work.devices.tokens.add(made * (not flight.spans[0][0].is_flex), now)
            self.totals.prompt_rows.add(rows - made, now)
        return outgrown

    def _begin_stream(self, session: Session, index: int, now: float) -> None:
        """Take the token that follows a prefill, which is not the first after a preemption."""
        self.work.allocator.readers.remove(session)
        if not index and session.request.purpose == "client" and not session.request.flex:
            self.work.devices.first_tokens.add(1, now)
            self.work.devices.misses.add(now > session.token_due, now)
        session.token_due = now

    def _finish(self, session: Session, finish: Finish) -> None:
        work = self.work
        if finish != Finish.FAILED:
            work.room.forecast.learn(session, cut_short=finish == Finish.LENGTH)
            self.totals.finished += 1
            self._note_conversation(session)
        work.close(session)


def failure(ring: RingId, session: int, index: int, cause: str) -> Tokens:
    """What a gateway gets in place of the token with this index."""
    return Tokens(ring, [(session, index, 0, cause.encode(), int(Finish.FAILED))], {session: 0})


def _wholes(sessions: Iterable[Session]) -> list[Whole]:
    return list({session.whole: None for session in sessions})
