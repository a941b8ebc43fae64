"""A member's process decides on one thread, while another keeps trying to start it warm."""

from unittest.mock import Mock

from ringserve.log.etcd import folders, member

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def test_a_warm_start_that_begins_during_a_cold_start_removes_no_running_member(
    tmp_path, monkeypatch
):
    folders.write(tmp_path / "store", HOSTS, in_place=True)
    monkeypatch.setattr(member, "etcd_program", lambda: "etcd")
    own = member.Member(tmp_path / "store" / HOSTS[0], tmp_path / "state")
    urls = [own.settings["ETCD_INITIAL_ADVERTISE_PEER_URLS"]]
    own._others = Mock(**{"ask.return_value": {"members": [{"ID": "7", "peerURLs": urls}]}})
    own.worker = Mock()

    def spawn(*_, **__):
        if not own.worker.submit.called:
            own.start_warm()
        return Mock(**{"poll.return_value": None})

    monkeypatch.setattr(member.subprocess, "Popen", spawn)
    seen = own.sweep()
    assert own.start_cold(seen.permit, seen.disk, 0, "a new store")
    [join] = own.worker.submit.call_args.args
    join()
    assert [call.args[0] for call in own._others.ask.call_args_list] == ["kv/put"]
