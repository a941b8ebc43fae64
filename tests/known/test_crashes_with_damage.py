"""A cache reads as before, or is refused, whatever has happened to its files."""

import shutil
from contextlib import closing, suppress

from ringserve.system.errors import DamagedError
from ringserve.system.sql_cache import CacheFile
from tests.known.marks import given, known


@known("a rollback from a damaged journal gives its pages new checksums")
def test_a_crash_in_mid_commit_and_a_damaged_journal_give_no_wrong_cache(tmp_path):
    (live := tmp_path / "live").mkdir()
    with closing(CacheFile(live, "c")) as file:
        with file.transaction():
            file.execute("CREATE TABLE t AS SELECT '37 rows' AS bill")
        with file.transaction():
            file.execute("UPDATE t SET bill = '38 rows'")
            file._connection.cache_flush()
            shutil.copytree(live, crashed := tmp_path / "crashed")
    sound = (journal := crashed / "c.sqlite-journal").read_bytes()
    given(b"37 rows" in sound)
    journal.write_bytes(sound.replace(b"37 rows", b"77 rows"))
    with suppress(DamagedError), closing(CacheFile(crashed, "c")) as file, file.transaction():
        assert file.execute("SELECT bill FROM t") == [("37 rows",)]
