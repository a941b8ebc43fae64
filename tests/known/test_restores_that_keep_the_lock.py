"""A SQLite store that was put back is known as a copy."""

import filecmp
import shutil
from contextlib import closing

import pytest

from ringserve.loader import store
from tests.known.marks import known
from tests.loader.stores import lead, lead_once


@known("the empty lock keeps its inode and its block, and gets the old count with the old time")
def test_a_restore_that_rewrites_only_the_files_that_differ_counts_as_a_copy(tmp_path):
    """As `rsync -a --checksum` does."""

    def put_back(source, target):
        is_equal = filecmp.cmp(source, target, shallow=False)
        (shutil.copystat if is_equal else shutil.copy2)(source, target)

    store.create(folder := tmp_path / "state", "c")
    lead_once(folder)
    if not (folder / "journal.lock").stat().st_blocks:
        pytest.skip("needs a file system that reserves blocks")
    old = shutil.copytree(folder, tmp_path / "old")
    lead_once(folder)
    shutil.copytree(old, folder, copy_function=put_back, dirs_exist_ok=True)
    with closing(lead(folder)[0]) as leader:
        assert leader.origin == "copied"
