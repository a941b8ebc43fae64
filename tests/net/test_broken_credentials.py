"""A node keeps its old certificate while the new one is broken, but no revoked authority."""

import shutil

import pytest

from ringserve.protocol import cluster, credentials
from ringserve.system.errors import RingserveError


@pytest.fixture
def node(tmp_path, monkeypatch):
    """Its cluster, and what its thread calls to read the folder again."""
    readers = []
    monkeypatch.setattr(cluster, "keep_reading", readers.append)
    credentials.issue(tmp_path)
    cluster.Settings("c", ("localhost:7400",)).write(tmp_path)
    own = cluster.Cluster(tmp_path)
    own.follow("gateway")
    return own, *readers


@pytest.mark.parametrize("name", ["gateway.pem", "trusted.pem"])
def test_a_node_can_still_dial_while_its_credential_is_truncated(node, name):
    own, read = node
    context, path = own.tls("gateway", server=False), own.folder / "credentials" / name
    path.write_bytes(path.read_bytes()[:100])
    with pytest.raises(RingserveError, match="cannot use the gateway credential"):
        read()
    assert own.standing("gateway").dialling is own.tls("gateway", server=False) is context


def test_a_broken_credential_keeps_no_revoked_authority_trusted(node):
    own, read = node
    (other := own.folder / "other").mkdir()
    credentials.issue(other)
    shutil.copy(other / "credentials" / "trusted.pem", own.folder / "credentials")
    (own.folder / "credentials" / "gateway.pem").write_text("")
    read()
    with pytest.raises(RingserveError, match="cannot use the gateway credential"):
        own.tls("gateway", server=True)
