"""The loader's core on a real store, for one commit."""

from contextlib import closing

from ringserve.loader import marks
from ringserve.loader.core import Loader
from ringserve.loader.store import Store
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
