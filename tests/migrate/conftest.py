import fcntl
import os
import tempfile
import time
from pathlib import Path

import pytest

from tests.migrate import folders


@pytest.fixture
def age_s():
    """How long a stored cluster has been stopped when its test starts it."""
    return 600


@pytest.fixture
def own_clock(release, age_s, monkeypatch):
    """Give the test's processes a clock by which the stored cluster has that age, on any date."""
    shift_s = folders.stopped_at(release) + age_s - time.time()
    monkeypatch.setenv(folders.CLOCK_SHIFT, str(shift_s))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("clock")), prepend=os.pathsep)


@pytest.fixture
def only_copy(release, age_s, request):
    """Wait until no other test runs this release's cluster. Ask for it before `cluster`.

    Copies of a cluster share its id and its hosts' names, so their stages want the same device
    slots of this machine. Two copies can each get some, and then neither serves.
    """
    with Path(tempfile.gettempdir(), f"ringserve-tests-{release}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        request.getfixturevalue("own_clock")
        yield
