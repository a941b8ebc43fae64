"""The loader's core on a real store, for one commit."""

from contextlib import closing

from ringserve.loader import marks
from ringserve.loader.core import Commit, Loader
from ringserve.loader.records import Entry, NodeJoined
from ringserve.loader.store import Store
from ringserve.proof.local import wait_for
from ringserve.proof.simulator.loader import SIGNER


def _led(location):
    with closing(Store(location, "c")) as store:
        term = store.claim(store.lead(), "l")
        core = Loader("l", SIGNER, term, store.replay()[0], 0, 0)
        core.tick(0)
        store.commit(core.out.pop())
        core.committed(0)
    return core


def lead_once(location):
    """Begin a term, and return its mark."""
    return _led(location).durable


def lacking(location, mark):
    """The part in which the next leader would miss the mark, or empty text."""
    return marks.lacking(_led(location).state, mark)


def joined(sequence):
    return Entry(sequence, 0, NodeJoined("agent", f"h{sequence}", "h:1"))


def lead(location, name="a"):
    leader = Store(location, "c")
    return leader, leader.claim(leader.lead(), name)


def weakness(leader):
    term = leader.lead().term
    return leader.commit(Commit(term, term, (), None))


def set_on(server, name, value):
    server.execute(f"ALTER SYSTEM SET {name} = '{value}'")
    server.execute("SELECT pg_reload_conf()")
    applied = f"SELECT 1 WHERE current_setting('{name}') = '{value}'"
    wait_for(lambda: server.execute(applied), "the setting")
