"""The head's dealings with gateways: it takes their sessions, and turns results into tokens.

The head judges each token before the next row starts, so no row runs past an answer's end.
"""

from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field

from ringserve.backends.answer import Finish
from ringserve.backends.interface import Token
from ringserve.head.admission import Admission
from ringserve.head.epoch import Flight
from ringserve.head.holding import Holding
from ringserve.head.mirroring import Mirror
from ringserve.head.schedule.costs import RingCosts
from ringserve.head.schedule.planner import Rate
from ringserve.head.session import Session
from ringserve.head.states import State
from ringserve.head.tables import rows_of
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Lane
from ringserve.protocol.sessions import Ended, HeadToGateway, Held, Open, Progress, Resume, Tokens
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
    late: int = 0
    preempted: int = 0
    """In caches that have since been lost."""
    decode_tokens: int = 0
    rows_done: int = 0
    trip_s: float = 0
    """How long a decode step has lately taken to go round."""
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
        self.mirror = Mirror(work.cache)
        self.costs: RingCosts | None = None
        """None until the stages have been timed."""
        self.conversations: OrderedDict[int, int] = OrderedDict()
        """The rows of the most recent ones, by key."""
        self.new_conversations: dict[int, int] = {}
        """Those of them that the gateways have not heard of."""
        self.served_s = 0.0
        """A clock that stops while the ring does, so that a pause makes no prompt overdue."""
        self._admission = Admission(work)
        self._progress_at = 0.0
        self._progress_rows = totals.rows_done

    # Sessions

    def open(self, gateway: int, request: Open, now: float) -> None:
        work = self.work
        # Safeguard: a session opens once
        if request.session in work.sessions:
            return
        session = work.prepare(gateway, request, self.served_s)
        # Safeguard: a prompt that can never fit is refused
        if blocks_for(len(session.tokens)) > work.cache.whole_size:
            self._out.append((gateway, Ended(self._ring, session.id, "too_large")))
            return
        if retry_after_s := self._admission.judge(session, self.limits, self.totals.trip_s, now):
            self._refuse(session, retry_after_s)
        else:
            work.add(session)
            self.holding.follow(session)
            if request.purpose != "warm":
                self._note_conversation(session)

    def _refuse(self, session: Session, retry_after_s: float) -> None:
        if session.request.purpose == "client":
            self.totals.refused += 1
            self.work.refused_rows += session.unsent_rows
        self._out.append(
            (session.gateway, Ended(self._ring, session.id, "overloaded", retry_after_s))
        )

    def cancel(self, session_id: int) -> None:
        if session := self.work.sessions.get(session_id):
            if session.made:
                self.work.room.forecast.learn(session, cut_short=False)
            self.work.close(session)
            self.make_room()

    def gateway_left(self, gateway: int) -> None:
        for session in [each for each in self.work.sessions.values() if each.gateway == gateway]:
            if not self.holding.hold(session, self.served_s):
                self.work.close(session)
        self.make_room()

    def resume(self, gateway: int, request: Resume) -> Held | None:
        """Under its new id, a session is out of reach of whatever its old gateway still says."""
        sessions = self.work.sessions
        if request.session in sessions:
            return None
        stream = self.holding.take(request.request, request.session)
        if stream is None:
            return None
        if session := stream.session:
            self._out.append((session.gateway, Ended(self._ring, session.id, "taken_over")))
            sessions[request.session] = sessions.pop(session.id)
            session.id, session.gateway = request.session, gateway
        transcript = bytes(stream.transcript)
        return Held(self._ring, request.session, transcript, stream.finish, stream.cached)

    def make_room(self) -> None:
        """Find blocks for the streams. A head that has handed over keeps no session without any."""
        work = self.work
        work.allocator.make_room()
        for session in [each for each in work.queues.warming if each.attempt and not each.started]:
            work.close(session)  # A client has taken its blocks.
            self._refuse(session, 1)
        if work.shares.draining:
            for session in [each for each in work.waiting if not each.started]:
                self._send_back(session)
                work.close(session)

    def end(self) -> None:
        """The cache is lost, so the gateways must replay every session."""
        self.totals.preempted += self.work.allocator.preemptions
        self.work.shares.part()
        for session in self.work.sessions.values():
            self._send_back(session)

    def _send_back(self, session: Session) -> None:
        # Safeguard: a lost cache's sessions are told
        self._out.append((session.gateway, Ended(self._ring, session.id, "lost")))

    def _note_conversation(self, session: Session) -> None:
        key = session.request.conversation
        if key:
            recent = self.conversations
            recent[key] = self.new_conversations[key] = len(session.tokens)
            recent.move_to_end(key)
            if len(recent) > RECENT_CONVERSATIONS:
                self.new_conversations.pop(recent.popitem(last=False)[0], None)

    # Time

    def tick(self, served_s: float, now: float, *, in_flight: bool) -> None:
        self.served_s += served_s
        self._admission.tick(self.limits, served_s, now)
        self.work.tick(self.limits, served_s, self.served_s, now)
        self.make_room()
        for session in self._admission.overdue(self.limits):
            self.work.close(session)
            self._refuse(session, max(1, self.limits.queue_s / 2))
        if abandoned := self.holding.expire(self.served_s, served_s):
            for session in abandoned:
                self.work.close(session)
            self.make_room()
        self._report_progress(in_flight=in_flight)

    def _report_progress(self, *, in_flight: bool) -> None:
        work = self.work
        if self.served_s < self._progress_at + min(PROGRESS_S, self.limits.stall_s / 4):
            return
        since, self._progress_at = self._progress_at, self.served_s
        # The rows that bring room may all be those of the head before.
        awaits_room = work.handover.predecessor_sessions and not in_flight
        # Safeguard: a ring that completes no rows reports no progress
        if self.totals.rows_done == self._progress_rows and not awaits_room:
            return
        self._progress_rows = self.totals.rows_done
        silent: defaultdict[int, list[int]] = defaultdict(list)
        advancing: defaultdict[int, list[int]] = defaultdict(list)
        # Only so much is ahead of these, so every row that returns brings them nearer.
        long_ago = self.served_s - self.limits.longest_wait_s
        in_line = {each for each in work.waiting if each.has_begun and each.silent_since < long_ago}
        for session in work.sessions.values():
            if session.made == session.progress_mark:
                silent[session.gateway].append(session.id)
                if session.read_at >= since or session in in_line:
                    advancing[session.gateway].append(session.id)
            session.progress_mark = session.made
        for gateway, ids in silent.items():
            self._out.append((gateway, Progress(self._ring, ids, advancing[gateway])))

    # Results

    def returned(self, results: list[tuple[Lane, Flight, list[Token]]], now: float) -> None:
        messages: defaultdict[int, Tokens] = defaultdict(lambda: Tokens(self._ring, [], {}))
        outgrown: list[Session] = []
        for lane, flight, tokens in results:
            if lane == Lane.DECODE:
                self._time_trip(flight, now)
            outgrown += self._settle(flight, tokens, messages, now)
        for gateway, message in messages.items():
            self.holding.record(gateway, message, self.served_s, now)
        self._out += messages.items()
        self.make_room()
        self._out += ((each.gateway, Ended(self._ring, each.id, "too_large")) for each in outgrown)

    def _time_trip(self, flight: Flight, now: float) -> None:
        trip_s = now - flight.sent_at
        # A pause says nothing about the next trip, and an idle ring has few to correct it with.
        if trip_s < self.totals.trip_s / 2 or not self.totals.trip_s:
            self.totals.trip_s = (self.totals.trip_s + trip_s) / 2 if flight.spans else trip_s
        else:
            self.totals.trip_s += (min(trip_s, 2 * self.totals.trip_s) - self.totals.trip_s) * 0.1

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
        gap_s = work.capacity.inter_token_s
        earliest, latest = now + gap_s - MOST_LEAD_S, now + gap_s + MOST_LEAD_S
        for session, _, end in flight.spans:
            if end < len(session.tokens):
                session.read_at = self.served_s
                work.rows_returned(session, end)
                continue
            token, text, ends = next(sampled)
            if ends == Finish.RETRY:
                # The last stage is still compiling this session's grammar. Its row must run again.
                work.rows_returned(session, end - 1)
                work.rewind(session)
                continue
            work.rows_returned(session, end)
            if session.state is State.CLOSED:
                continue
            session.silent_since = self.served_s
            message = messages[session.gateway]
            index = session.ending.count
            finish = session.ending.judge(text, ends)
            message.tokens.append((session.id, index, token, text, finish))
            if session.state is State.PREFILLED or index == session.request.generated:
                self._begin_stream(session, message, index, finish, now)
            session.token_due = min(max(session.token_due + gap_s, earliest), latest)
            # Safeguard: no row runs past the last token
            if finish:
                self._finish(session, finish, now)
            elif end < work.cache.whole_size * BLOCK_ROWS:
                work.continue_with(session, token, now)
            else:
                work.close(session)
                outgrown.append(session)
        if flight.spans:
            rows = rows_of(flight.spans)
            self.totals.rows_done += rows
            self.totals.decode_tokens += len(tokens)
            self.totals.tokens.add(len(tokens), now)
            self.totals.prompt_rows.add(rows - len(tokens), now)
        return outgrown

    def _begin_stream(
        self, session: Session, message: Tokens, index: int, finish: Finish, now: float
    ) -> None:
        """Take the token that follows a prefill, which is not the first after a preemption."""
        if index == session.request.generated:
            message.cached[session.id] = session.cached
            session.first_token_at = now
            session.first_token_late = now > session.token_due
        session.token_due = now

    def _finish(self, session: Session, finish: Finish, now: float) -> None:
        work = self.work
        if finish != Finish.FAILED:
            work.room.forecast.learn(session, cut_short=finish == Finish.LENGTH)
            allowed_s = (session.made - 1) * self.limits.token_gap_ms / 1000
            slow = now - session.first_token_at > allowed_s
            self.totals.finished += 1
            self.totals.late += session.first_token_late or slow
            self._note_conversation(session)
        work.close(session)
