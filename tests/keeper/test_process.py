"""A real keeper, whose agent only deposits one end of a pipe."""

import os
import secrets
import signal
import subprocess
import sys

import psutil
import pytest

from ringserve.host.keeper import handover
from ringserve.proof.local import HANG_S
from ringserve.system.linux import Descriptor, is_readable

AGENT = """
import sys
from ringserve.proof.local import HANG_S
from ringserve.host.keeper import handover, process
from ringserve.host.keeper.messages import Hold, send
from ringserve.system.linux import Descriptor
process.ORPHAN_S = float(sys.argv[3])
keeper = process.Keeper(handover.bind(handover.address(sys.argv[1], "h1")), "signed")
channel = keeper.fork([])
send(channel, Hold(b"key", b"note"), [Descriptor(int(sys.argv[2]))])
send(channel, process.Fork(""), [Descriptor(process.os.dup(0)), Descriptor(process.os.dup(0))])
channel.recv(100)
print(keeper.pid, flush=True)
sys.stdin.read()
"""


class Host:
    def __init__(self, orphan_s):
        cluster_id = secrets.token_hex()
        self.address = handover.address(cluster_id, "h1")
        self.pipe, held = map(Descriptor, os.pipe())
        argv = [sys.executable, "-c", AGENT, cluster_id, str(held.number), str(orphan_s)]
        pipe = subprocess.PIPE
        self.agent = subprocess.Popen(argv, stdin=pipe, stdout=pipe, pass_fds=[held.number])
        self.keeper = psutil.Process(int(self.agent.stdout.readline()))

    def kill_agent(self):
        with self.agent:
            self.agent.kill()

    def lets_go(self, within_s=30):
        return is_readable(self.pipe.number, within_s)


@pytest.fixture
def host(request):
    host = Host(getattr(request, "param", 600))
    yield host
    host.kill_agent()
    handover.take_over(host.address, "")


def test_the_next_agent_gets_everything_and_the_address(host):
    host.kill_agent()
    [parcel] = handover.take_over(host.address, "signed")
    assert parcel.label.note == b"note"
    assert not host.lets_go(0)
    handover.bind(host.address).close()
    del parcel
    assert host.lets_go()


def test_a_keeper_that_has_handed_over_and_gone_before_the_taker_runs_again_loses_nothing(
    host, monkeypatch
):
    def late(channel):
        host.keeper.wait(HANG_S)
        return peer(channel)

    peer = handover._peer
    monkeypatch.setattr(handover, "_peer", late)
    host.kill_agent()
    [parcel] = handover.take_over(host.address, "signed")
    assert parcel.label.note == b"note"


def test_a_keeper_whose_agent_lives_gives_nothing(host):
    assert handover.take_over(host.address, "signed") == []
    assert handover.bind(host.address) is None
    assert not host.lets_go(0)


def test_another_signature_gets_nothing_and_ends_the_keeper(host):
    host.kill_agent()
    assert handover.take_over(host.address, "other") == []
    assert host.lets_go()


def test_a_keeper_that_does_not_answer_is_killed(host):
    host.keeper.send_signal(signal.SIGSTOP)
    host.kill_agent()
    assert handover.take_over(host.address, "signed") == []
    assert host.lets_go()


@pytest.mark.parametrize("host", [0.2], indirect=True)
def test_a_keeper_with_no_agent_gives_up(host):
    host.kill_agent()
    assert host.lets_go()


def test_a_wiped_state_folder_has_another_signature(tmp_path):
    first = handover.signature(tmp_path)
    assert handover.signature(tmp_path) == first
    (tmp_path / handover.MARK_FILE).rename(tmp_path / "old")
    assert handover.signature(tmp_path) != first
