import asyncio
from contextlib import closing

import pytest

from ringserve.system.sql import Database
from ringserve.usage import reporter as reporting
from ringserve.usage import service
from tests.postgres import postgres  # noqa: F401
from tests.usage.books import Books
from tests.usage.world import World


@pytest.fixture
def db(tmp_path):
    with closing(Database(tmp_path, "usage")) as db:
        yield db


@pytest.fixture
def books(db):
    return Books(db)


@pytest.fixture
def story(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "COLLECT_S", 60)
    monkeypatch.setattr(reporting, "FLUSH_S", 60)
    world = World(tmp_path)
    yield lambda tell: asyncio.run(tell(world))
    world.listener.close()
