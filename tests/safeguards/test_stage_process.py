"""Real stage processes, with the test as their agent."""

import asyncio
import os
import secrets
import select
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress

import msgspec
import pytest

from ringserve import clock
from ringserve.agent.children import Child
from ringserve.answer import Options
from ringserve.backends.reference import sequence_table
from ringserve.backends.stand_in.backend import StandIn
from ringserve.backends.stand_in.weights import write_model
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.stage import messages
from ringserve.stage.arena import Arena
from ringserve.stage.flags import Outcome, ReadyFlags
from ringserve.stage.linux import memory_file
from ringserve.stage.messages import Done, Failed, Held, Launch, NearlyDone, NotStarted, Ready, Run
from ringserve.stage.seals import seals_bytes
from ringserve.usage import record

RING = RingId(7, 1234, "east")
WAIT_S = 60
STAGE = """
import sys
from ringserve.stage import process
process.LOCK_WAIT_S = 0.05
process.main(*map(int, sys.argv[1:]))
"""
PAUSING_STAGE = f"""
import os, signal
from ringserve.backends.stand_in.backend import StandInSlice
StandInSlice.wait = lambda *_: os.kill(os.getpid(), signal.SIGSTOP)
{STAGE}"""
WAITING_STAGE = f"""
from ringserve.backends.stand_in.backend import StandInSlice
StandInSlice.wait = lambda *_: sys.stdin.read()
{STAGE}"""
AGENT = """
import socket, sys
from ringserve.stage import spawner
requests = spawner.start()
socket.send_fds(requests, [b"+"], list(map(int, sys.argv[1:])))
print(spawner.NEWS.unpack(requests.recv(100))[1], flush=True)
sys.stdin.read()
"""


class Slot:
    def __init__(self, folder, stack):
        self.folder, self.stack, self.cluster_id = folder, stack, secrets.token_hex()
        write_model(folder, 2, seed=1)
        self.pin = StandIn().pin(folder, {})
        self.descriptor = memory_file("rows")
        self.arena = Arena(self.descriptor, self.pin.row_bytes)
        self.flags = ReadyFlags(memory_file("flags"))

    def start(self, script=STAGE):
        """Start a process for this slot, and return its first word."""
        self.record = self.folder / f"{secrets.token_hex()}.record"
        record.create(self.record, b"")
        model, usage = str(self.folder), str(self.record)
        job = Launch(self.cluster_id, "h1", RING, 0, model, self.pin, (0, 1), "", 8, {}, usage)
        (self.folder / "job").write_bytes(msgspec.msgpack.encode(job))
        self.channel, theirs = socket.socketpair()
        self.stack.enter_context(self.channel).settimeout(WAIT_S)
        with theirs, (self.folder / "job").open("rb") as file:
            os.ftruncate(seals := memory_file("seals"), seals_bytes(8))
            given = theirs.fileno(), file.fileno(), self.descriptor, self.flags.descriptor, seals
            argv, pipe = [sys.executable, "-c", script, *map(str, given)], subprocess.PIPE
            self.process = subprocess.Popen(argv, pass_fds=given, stdin=pipe, stdout=pipe)
        self.stack.enter_context(self.process)
        self.stack.callback(self.process.kill)
        return self.hear()

    def hear(self):
        (size,) = LENGTH.unpack(self.channel.recv(LENGTH.size))
        return msgspec.msgpack.decode(self.channel.recv(size), type=messages.StageMessage)

    def hand_over(self, lease_s, **fields):
        self.arena.lease_until = clock.now() + lease_s
        self.arena.table(0, 3)[:] = sequence_table([5, 6, 7], Options(1), [4])
        self.channel.sendall(frame(Run(RING, 1, [(0, 3, 0)], 1, **fields)))

    def has_recorded(self):
        mapping = record.Mapping(self.record)
        self.stack.callback(mapping.close)
        return mapping.marks.any()


@pytest.fixture
def slot(tmp_path):
    with ExitStack() as stack:
        yield Slot(tmp_path, stack)


def test_a_stage_reads_its_lease_before_it_starts_a_batch(slot):
    assert slot.start() == Ready()
    slot.hand_over(lease_s=0)
    assert slot.hear() == NotStarted()
    assert not slot.has_recorded()
    slot.hand_over(lease_s=1000)
    assert isinstance(slot.hear(), Done)


def test_a_stage_paused_in_mid_batch_has_recorded_it_and_releases_nothing_without_a_lease(slot):
    assert slot.start(PAUSING_STAGE) == Ready()
    slot.hand_over(lease_s=1000)
    os.waitpid(slot.process.pid, os.WUNTRACED)
    assert slot.has_recorded()
    slot.arena.lease_until = clock.now()
    slot.process.send_signal(signal.SIGCONT)
    assert slot.hear() == Held()
    assert not select.select([slot.channel], [], [], 0.5)[0]
    slot.arena.lease_until = clock.now() + 1000
    assert isinstance(slot.hear(), Done)


def test_a_stage_touches_no_row_before_its_flag_is_set(slot):
    assert slot.start() == Ready()
    flag = slot.flags.new()
    slot.hand_over(lease_s=1000, after=[flag])
    assert slot.hear() == NotStarted()
    assert not slot.has_recorded()
    slot.flags.set(flag)
    slot.hand_over(lease_s=1000, after=[flag])
    assert isinstance(slot.hear(), Done)


def test_an_announced_step_sets_its_flag_only_under_a_lease(slot):
    assert slot.start(WAITING_STAGE) == Ready()
    flag = slot.flags.new()
    slot.hand_over(lease_s=1000, flag=flag, notice_s=0.001)
    assert slot.hear() == NearlyDone(flag)
    assert slot.flags.wait(flag) is Outcome.PENDING
    slot.arena.lease_until = clock.now()
    slot.process.stdin.close()
    assert slot.hear() == Held()
    assert slot.flags.wait(flag) is Outcome.PENDING
    slot.arena.lease_until = clock.now() + 1000
    assert isinstance(slot.hear(), Done)
    assert slot.flags.wait(flag) is Outcome.SET
    slot.hand_over(lease_s=1000)
    assert slot.hear() == NotStarted(), "the slot may have gone to another generation"


def test_a_slot_has_one_process_for_a_generation(slot):
    assert slot.start() == Ready()
    first = slot.process
    refusal = slot.start()
    assert isinstance(refusal, Failed) and "another process holds this device slot" in refusal.error
    first.kill()
    first.wait()
    assert slot.start() == Ready()


def test_a_stage_on_other_bytes_says_that_retrying_will_not_help(slot):
    write_model(slot.folder, 2, seed=2)
    refusal = slot.start()
    assert isinstance(refusal, Failed) and refusal.bad_model


def test_a_stage_with_other_arithmetic_never_serves(slot):
    slot.pin = msgspec.structs.replace(slot.pin, arithmetic="stand-in 0")
    refusal = slot.start()
    assert isinstance(refusal, Failed) and "arithmetic" in refusal.error


def test_even_a_stopped_stage_dies_with_its_agent(slot):
    assert slot.start(AGENT) == Ready()
    stage = os.pidfd_open(int(slot.process.stdout.readline()))
    try:
        signal.pidfd_send_signal(stage, signal.SIGSTOP)
        slot.process.kill()
        assert select.select([stage], [], [], 10)[0]
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(stage, signal.SIGKILL)
        os.close(stage)


def test_a_child_whose_parent_died_first_exits():
    script = "from ringserve.stage.linux import die_with; print(1); die_with(-1); print(2)"
    assert subprocess.run([sys.executable, "-uc", script], capture_output=True).stdout == b"1\n"


def test_a_stage_that_is_killed_before_it_is_born_dies_at_birth():
    async def give_birth(channel, pid):
        child = Child(channel, lambda pid: None, lambda message: None, lambda: None)
        child.kill()
        child.born(pid, pidfd := os.pidfd_open(pid))
        os.close(pidfd)

    ours, theirs = socket.socketpair()
    with ours, theirs, subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        asyncio.run(give_birth(ours, process.pid))
    assert process.returncode == -signal.SIGKILL
