"""A quorum in which an archiver may confirm a commit that the replica lacks."""

import subprocess
import time
from contextlib import closing

import pytest

from ringserve.loader.key_store import Keys
from ringserve.proof.local import wait_for
from ringserve.protocol.control import Bind
from ringserve.system.sql import StoreError
from tests.loader.stores import set_on
from tests.postgres import Postgres

IN_THE_QUORUM = "SELECT COUNT(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"


@pytest.mark.slow
def test_a_replica_does_not_make_up_for_an_archiver_in_its_quorum():
    with closing(Postgres()) as server, closing(Postgres(replica_of=server)) as replica:
        set_on(server, "synchronous_standby_names", "ANY 1 (*)")
        (folder := server._root / "archive").mkdir()
        folder.chmod(0o777)
        argv = [server._bin / "pg_receivewal", "--synchronous", "-D", folder]
        with subprocess.Popen([*argv, "-d", server.url("postgres")], **server._user) as archiver:
            try:
                wait_for(lambda: server.execute(IN_THE_QUORUM) == [(2,)], "both to be in step")
                with closing(Keys(server.url("postgres", replica))) as keys:
                    keys.open(time.time())
                    with pytest.raises(StoreError, match="an archiver"):
                        keys.bind([Bind(1, b"k" * 16, b"", 1)], time.time())
            finally:
                archiver.kill()
