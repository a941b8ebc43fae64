"""Slips in the addresses that people type."""

from codecs import BOM_UTF8

import pytest
import uvloop

from ringserve.protocol import credentials
from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Settings
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import dial
from ringserve.system.errors import RingserveError


@pytest.mark.parametrize("address", ["localhost..:7401", f"{'h' * 64}.localhost:7401", "[]:7401"])
def test_an_impossible_host_name_crashes_no_node_that_dials_it(address, tmp_path):
    credentials.issue(tmp_path)
    Settings("c", ("localhost:7401",)).write(tmp_path)
    identity = Identity(Cluster(tmp_path), "agent", "h1")
    with pytest.raises(RingserveError, match="is not an address"):
        uvloop.run(dial(identity, address, "ring"))


def test_an_agent_refuses_to_advertise_what_nobody_could_dial(cluster):
    done = cluster.run("agent", "--listen", "127.0.0.1:0", "--advertise", "localhost", check=False)
    assert done.returncode and "'localhost' is not an address" in done.stderr


def test_edited_settings_may_have_a_byte_order_mark(tmp_path):
    (tmp_path / SETTINGS_FILE).write_bytes(BOM_UTF8 + b'{"cluster_id": "c", "loaders": ["a:1"]}')
    assert Cluster(tmp_path).settings.loaders == ("a:1",)


@pytest.mark.parametrize("loaders", [b"[]", b'["b:1",]', b'["\xe9:1"]'])
def test_a_bad_edit_changes_nothing_and_is_logged_once(tmp_path, caplog, loaders):
    Settings("c", ("a:1",)).write(tmp_path)
    running = Cluster(tmp_path)
    (tmp_path / SETTINGS_FILE).write_bytes(b'{"cluster_id": "c", "loaders": %b}' % loaders)
    assert running.settings.loaders == running.settings.loaders == ("a:1",)
    assert caplog.text.count(SETTINGS_FILE) == 1
