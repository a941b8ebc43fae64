"""The states of a request at the gateway, and the transitions between them.

    NEEDS_RING -> RUNNING -> FINISHED -> CLOSED

That is the usual life. A request that cannot open a session yet waits in the state that names the
obstacle, and tries again from `NEEDS_RING`. Meanwhile it keeps any session that it has on a broken
ring, so it may still run or finish there. Only `Roster.move` changes a state, and it checks `LIFE`.
"""

from enum import IntEnum, auto


class State(IntEnum):
    NEEDS_RING = auto()
    LOOKING_UP = auto()
    """The store has been asked about the request's idempotency key."""
    NEEDS_HORIZON = auto()
    """The request is an old resend, and the ledger has yet to say how old one may be."""
    TOKENIZING = auto()
    NEEDS_ROOM = auto()
    """The rings that are back are full, and more are on their way."""
    NEEDS_LINK = auto()
    """The link to the chosen ring's head has too much to send."""
    RUNNING = auto()
    """The request has a session on a healthy ring."""
    FINISHED = auto()
    """The answer is whole, and leaves once its key is bound."""
    CLOSED = auto()


_S = State
_OBSTACLES = {_S.LOOKING_UP, _S.NEEDS_HORIZON, _S.TOKENIZING, _S.NEEDS_ROOM, _S.NEEDS_LINK}
_ON_ITS_SESSION = {_S.RUNNING, _S.FINISHED}
_GIVEN_UP = {_S.NEEDS_RING, _S.CLOSED}

LIFE: dict[State, set[State]] = {
    _S.NEEDS_RING: _OBSTACLES | _ON_ITS_SESSION | _GIVEN_UP,
    _S.LOOKING_UP: _GIVEN_UP,
    _S.NEEDS_HORIZON: _ON_ITS_SESSION | _GIVEN_UP,
    _S.TOKENIZING: _ON_ITS_SESSION | _GIVEN_UP,
    _S.NEEDS_ROOM: _ON_ITS_SESSION | _GIVEN_UP,
    _S.NEEDS_LINK: _ON_ITS_SESSION | _GIVEN_UP,
    _S.RUNNING: {_S.FINISHED} | _GIVEN_UP,
    _S.FINISHED: _GIVEN_UP,
    _S.CLOSED: set(),
}
"""The states that may follow each one."""

WAITING = frozenset({_S.NEEDS_RING, *_OBSTACLES})
AWAITS_REPLY = frozenset({_S.LOOKING_UP, _S.TOKENIZING})
"""A reply ends these waits. The other waiting requests try again at every tick."""
HAS_FOUND_RING = frozenset({_S.TOKENIZING, _S.NEEDS_ROOM, _S.NEEDS_LINK})
