"""A node that starts on a disk with no room."""

import os

from ringserve.usage import log
from tests.usage.world import full


def test_a_log_reserves_what_there_is_where_it_cannot_have_all(tmp_path, monkeypatch):
    def all_or_nothing(file, offset, size):
        (fallocate if size <= 4 << 20 else full)(file, offset, size)

    fallocate = os.posix_fallocate
    monkeypatch.setattr(os, "posix_fallocate", all_or_nothing)
    log.Log(tmp_path, "h1", 1, log.Disk()).close()
    (segment,) = tmp_path.glob("*/*.segment")
    assert segment.stat().st_size > 3.8 * 2**20
