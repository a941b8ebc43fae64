"""A node keeps its old certificate while the new one is broken."""

from ringserve.protocol import cluster, credentials
from tests.known.marks import given, known


@known("a broken file replaces the last reading, so only open links go on")
def test_a_node_can_still_dial_while_its_credential_is_truncated(tmp_path, monkeypatch):
    readers = []
    monkeypatch.setattr(cluster, "keep_reading", readers.append)
    credentials.issue(tmp_path)
    cluster.Settings("c", ("localhost:7400",)).write(tmp_path)
    own = cluster.Cluster(tmp_path)
    own.follow("gateway")
    given(own.standing("gateway").dialling and readers)
    path = tmp_path / "credentials" / "gateway.pem"
    path.write_bytes(path.read_bytes()[:100])
    for read in readers:
        read()
    assert own.standing("gateway").dialling
