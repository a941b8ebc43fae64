import socket
import threading

import pytest

from ringserve.host.stage._handover import WORDS, Announcer
from ringserve.host.stage.flags import Outcome, ReadyFlags
from ringserve.system import clock
from ringserve.system.linux import memory_file

pytestmark = pytest.mark.native


def test_only_its_own_writer_sets_a_flag():
    agent = ReadyFlags(memory_file("flags"))
    stage = ReadyFlags(agent.descriptor)
    flag = agent.new()
    for other in agent.new(), flag + WORDS:
        agent.set(other)
        assert stage.wait(flag) is Outcome.PENDING
    agent.set(flag)
    assert stage.wait(flag) is stage.peek(flag) is Outcome.SET


def test_a_flag_that_is_due_stays_pending_until_it_is_set():
    flags = ReadyFlags(memory_file("flags"))
    flag = flags.new()
    for due_s in -1, 0, 0.005, 1000:
        flags.expect(flag, clock.now() + due_s)
        assert flags.wait(flag) is Outcome.PENDING


def test_a_flag_ends_once():
    flags = ReadyFlags(memory_file("flags"))
    written, abandoned = flags.new(), flags.new()
    flags.set(written)
    flags.void(written)
    flags.void(abandoned)
    flags.set(abandoned)
    assert (flags.wait(written), flags.wait(abandoned)) == (Outcome.SET, Outcome.VOID)


def test_a_flag_whose_word_was_taken_again_never_looks_set():
    flags = ReadyFlags(memory_file("flags"))
    old = flags.new()
    for _ in range(WORDS):
        flags.set(flags.new())
    assert flags.wait(old) is Outcome.VOID


def test_setting_a_flag_wakes_every_waiter(monkeypatch):
    monkeypatch.setattr("ringserve.host.stage.flags.PATIENCE_S", 1000)
    flags, outcomes = ReadyFlags(memory_file("flags")), []
    flag = flags.new()
    waiters = [
        threading.Thread(target=lambda: outcomes.append(flags.wait(flag)), daemon=True)
        for _ in range(3)
    ]
    for waiter in waiters:
        waiter.start()
        waiter.join(0.05)
    flags.set(flag)
    for waiter in waiters:
        waiter.join(60)
    assert outcomes == [Outcome.SET] * 3


def test_a_notice_is_sent_once_and_not_before_its_time_unless_it_was_cancelled():
    stage, agent = socket.socketpair()
    with stage, agent:
        announcer = Announcer(stage.fileno())
        announcer.send_at(b"cancelled", clock.now())
        assert not announcer.cancel()
        thread = threading.Thread(target=announcer.run, daemon=True)
        thread.start()
        thread.join(0.02)
        announcer.send_at(b"due", at := clock.now() + 0.02)
        assert agent.recv(100) == b"due" and clock.now() >= at - 1e-6
        assert announcer.cancel() and not announcer.cancel()
        with pytest.raises(ValueError, match="too long"):
            announcer.send_at(bytes(1025), at)
        announcer.close()
        thread.join(60)
        stage.close()
        assert not thread.is_alive() and agent.recv(100) == b""
