"""Keeps each session in the queue that belongs to its state, and counts the streams."""

from ringserve.head.session import Priority, Session
from ringserve.head.states import AWAITS_PREFILL, LIFE, STREAMING, State
from ringserve.head.waiting import Waiting


class Queues:
    """The queues of one ring. Each dictionary is a set, in the order of arrival."""

    def __init__(self) -> None:
        self.waiting = Waiting()
        """The sessions that are `WAITING` or in `PREFILL`."""
        self.warming = Waiting()
        """Those of them that only fill the prefix cache are here instead."""
        self._in_state: dict[State, dict[Session, None]] = {state: {} for state in State}
        self.ready = self._in_state[State.READY]
        self.catching_up = self._in_state[State.CATCHING_UP]
        self.needs_block = self._in_state[State.NEEDS_BLOCK]
        self.throttled = self._in_state[State.THROTTLED]
        self.streams = 0
        """How many sessions are `STREAMING`."""

    @property
    def context(self) -> int:
        """The tokens of all streams together."""
        return sum(len(each.tokens) for state in STREAMING for each in self._in_state[state])

    def waiting_for(self, session: Session) -> Waiting:
        return self.warming if session.priority is Priority.WARMING else self.waiting

    def move(self, session: Session, state: State) -> None:
        before, tenant = session.state, session.tenant
        assert state in LIFE[before], f"a session went from {before.name} to {state.name}"
        session.state = state
        self._in_state[before].pop(session, None)
        if state is not State.CLOSED:
            self._in_state[state][session] = None
        if before in STREAMING and state in STREAMING:
            return
        more = (state in STREAMING) - (before in STREAMING)
        self.streams += more
        tenant.streams += more
        if before is State.THROTTLED:
            del tenant.throttled[session]
        elif state is State.THROTTLED:
            tenant.throttled[session] = None
        waiting = self.waiting_for(session)
        if before in AWAITS_PREFILL and state in AWAITS_PREFILL:
            waiting.recount(session)
        elif before in AWAITS_PREFILL:
            waiting.remove(session)
        elif state in AWAITS_PREFILL:
            waiting.add(session)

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
        self.waiting.check_invariants()
        self.warming.check_invariants()
