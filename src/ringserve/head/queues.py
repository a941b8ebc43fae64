"""Keeps each session of one head in the queue that belongs to its state, and counts the streams."""

from collections.abc import Iterator
from itertools import chain

from ringserve.head.devices import Devices
from ringserve.head.pace import Pace
from ringserve.head.session import Priority, Session
from ringserve.head.states import AWAITS_PREFILL, CLOSED, LIFE, STREAMING, State
from ringserve.head.tenants import Tenants
from ringserve.head.waiting import Waiting

REPLAY_ROW_S = 0.002
"""Each row that a replay lacks counts as this much less silence. So those of one loss go shortest
first, which ends most silences soonest, and later ones cannot pass a long one for ever."""


class Queues:
    """Each dictionary is a set, in the order of arrival."""

    def __init__(self, tenants: Tenants, pace: Pace) -> None:
        self.tenants = tenants
        self._pace = pace
        self.devices = Devices()
        self.devices.heads[tenants] = pace
        self.unserved_s = 0.0
        """How far the head's clock of time served is behind the host's clock."""
        self._in_state: dict[State, dict[Session, None]] = {state: {} for state in State}
        self.ready = self._in_state[State.READY]
        self.catching_up = self._in_state[State.CATCHING_UP]
        self.spare = self._in_state[State.SPARE]
        self.needs_block = self._in_state[State.NEEDS_BLOCK]
        self.streams = 0
        """How many sessions are `STREAMING`."""

    @property
    def queued(self) -> Iterator[Session]:
        """This head's part of the queue for prefill."""
        return chain(self._in_state[State.PREFILL], self._in_state[State.WAITING])

    @property
    def waiting(self) -> list[Session]:
        """The same, without flex work."""
        return [each for each in self.queued if not each.is_flex]

    def has_queued(self, session: Session) -> bool:
        return session.state in AWAITS_PREFILL and session in self._in_state[session.state]

    def waiting_for(self, session: Session) -> Waiting:
        return self.devices.flex if session.is_flex else self.devices.waiting

    def join(self, devices: Devices) -> None:
        for session in self.queued:
            self.waiting_for(session).remove(session)
        devices.heads[self.tenants] = self.devices.heads.pop(self.tenants)
        self.devices = devices
        for session in self.queued:
            self.waiting_for(session).add(session, self._pace.rows_for(session))

    def recount(self, session: Session) -> None:
        self.waiting_for(session).recount(session, self._pace.rows_for(session))

    def move(self, session: Session, state: State) -> None:
        before = session.state
        if session.is_flex and state in (State.READY, State.CATCHING_UP):
            state = State.SPARE
        assert state in LIFE[before], f"a session went from {before.name} to {state.name}"
        session.state = state
        self._in_state[before].pop(session, None)
        if state is not CLOSED:
            self._in_state[state][session] = None
        if before in STREAMING and state in STREAMING:
            return
        self.streams += (state in STREAMING) - (before in STREAMING)
        if before in AWAITS_PREFILL and state in AWAITS_PREFILL:
            self.recount(session)
        elif before in AWAITS_PREFILL:
            self.waiting_for(session).remove(session)
        elif state in AWAITS_PREFILL:
            self.enqueue(session)

    def enqueue(self, session: Session) -> None:
        if session.priority is Priority.REPLAY:
            silent_at = session.silent_since + self.unserved_s
            session.deadline = silent_at + REPLAY_ROW_S * session.unsent_rows
        elif session.priority is Priority.PREEMPTED:
            session.deadline = session.opened_at + self.unserved_s
        self.waiting_for(session).add(session, self._pace.rows_for(session))

    def check_invariants(self) -> None:
        sessions = [session for each in self._in_state.values() for session in each]
        sent_all = {State.PREFILLED, State.DECODING}
        for session in sessions:
            state = session.state
            assert session in self._in_state[state]
            assert (session in self.waiting_for(session)) == (state in AWAITS_PREFILL)
            assert session.started == (state not in (State.WAITING, State.RESTING))
            assert state is State.PREEMPTED or (state in sent_all) == (not session.unsent_rows)
        assert self.streams == sum(session.state in STREAMING for session in sessions)
        for waiting in (self.devices.waiting, self.devices.flex):
            waiting.check_invariants()
