import fcntl
import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def only_copy(release):
    """Wait until no other test runs this release's cluster. Ask for it before `cluster`.

    Copies of a cluster share its id and its hosts' names, so their stages want the same device
    slots of this machine. Two copies can each get some, and then neither serves.
    """
    with Path(tempfile.gettempdir(), f"ringserve-tests-{release}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
