"""Real stage processes, with the test as their agent."""

import mmap
import os
import secrets
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress

import msgspec
import numpy as np
import pytest

from ringserve.backends.answer import Options
from ringserve.backends.reference import sequence_table
from ringserve.backends.stand_in.backend import StandIn
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.agent.children import Child
from ringserve.host.stage import messages, sums
from ringserve.host.stage.arena import Arena
from ringserve.host.stage.blocks import Blocks
from ringserve.host.stage.flags import Outcome, ReadyFlags
from ringserve.host.stage.messages import (
    Done,
    Failed,
    Held,
    Launch,
    NearlyDone,
    NotStarted,
    Ready,
    Run,
    Source,
)
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.rows import STAMP
from ringserve.system import clock
from ringserve.system.linux import Descriptor, memory_file
from ringserve.usage import record
from tests.descriptors import is_readable

RING = RingId(7, 1234, "east")
READY = Ready(StandIn().layout(None, None, range(2)))
WAIT_S = 60
STAGE = """
import sys
from ringserve.host.stage import process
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


class Slot:
    def __init__(self, folder, stack):
        self.folder, self.stack, self.cluster_id = folder, stack, secrets.token_hex()
        write_model(folder, 2, seed=1)
        self.pin = StandIn().pin(folder, {})
        self.descriptor = memory_file("rows")
        self.arena = Arena(self.descriptor, self.pin.row_bytes)
        self.flags = ReadyFlags(memory_file("flags"))
        self.ring = RING
        self.lifelines, self.settings, self.saved = [], {}, []

    def start(self, script=STAGE, source=Source.DISK):
        """Start a process for this slot, and return its first word."""
        self.jobs, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.stack.enter_context(self.jobs)
        hanging, self.lifeline = map(Descriptor, os.pipe())
        with theirs:
            given = theirs.fileno(), hanging.number
            argv, pipe = [sys.executable, "-c", script, *map(str, given)], subprocess.PIPE
            self.process = subprocess.Popen(argv, pass_fds=given, stdin=pipe, stdout=pipe)
        self.lifelines.append(self.lifeline)
        self.stack.enter_context(self.process)
        self.stack.callback(self.process.kill)
        if source is Source.DISK:
            self.weights, self.cache = memory_file("weights"), memory_file("cache")
            self.claim = memory_file("device")
        return self.launch(source)

    def launch(self, source):
        self.record = self.folder / f"{secrets.token_hex()}.record"
        (self.record).write_bytes(record.empty(b""))
        what = str(self.folder), self.pin, (0, 1), "", 8, self.settings, source
        job = Launch(self.cluster_id, "h1", self.ring, 0, *what)
        (self.folder / "job").write_bytes(msgspec.msgpack.encode(job))
        self.channel, theirs = socket.socketpair()
        self.stack.enter_context(self.channel).settimeout(WAIT_S)
        with theirs, (self.folder / "job").open("rb") as file, self.record.open("r+b") as counts:
            shared = (
                self.descriptor,
                self.flags.descriptor,
                counts.fileno(),
                self.weights,
                self.cache,
                self.claim,
                *self.saved,
            )
            socket.send_fds(self.jobs, [b"+"], [theirs.fileno(), file.fileno(), *shared])
        return self.hear()

    def hear(self):
        (size,) = LENGTH.unpack(self.channel.recv(LENGTH.size))
        return msgspec.msgpack.decode(self.channel.recv(size), type=messages.StageMessage)

    def hand_over(self, lease_s, **fields):
        self.arena.lease_until = clock.now() + lease_s
        self.arena.table(0, 3)[:] = sequence_table([5, 6, 7], Options(1), [4])
        self.add_checksum(3)
        self.channel.sendall(frame(Run(RING, 1, [(0, 3, 0)], 1, **fields)))

    def add_checksum(self, rows):
        sums.stamp_table(self.arena.table(0, rows), b"")
        sums.carry(self.arena.table(0, rows), sums.of_rows(self.arena.rows(0, rows), rows))

    def has_recorded(self):
        mapping = record.Mapping(self.record)
        self.stack.callback(mapping.close)
        return mapping.marks.any()


@pytest.fixture
def slot(tmp_path):
    with ExitStack() as stack:
        yield Slot(tmp_path, stack)


def test_a_stage_reads_its_lease_before_it_starts_a_batch(slot):
    assert slot.start() == READY
    slot.hand_over(lease_s=0)
    assert slot.hear() == NotStarted()
    assert not slot.has_recorded()
    slot.hand_over(lease_s=1000)
    assert isinstance(slot.hear(), Done)


def test_a_stage_paused_in_mid_batch_has_recorded_it_and_releases_nothing_without_a_lease(slot):
    assert slot.start(PAUSING_STAGE) == READY
    slot.hand_over(lease_s=1000)
    os.waitpid(slot.process.pid, os.WUNTRACED)
    assert slot.has_recorded()
    slot.arena.lease_until = clock.now()
    slot.process.send_signal(signal.SIGCONT)
    assert slot.hear() == Held()
    assert not is_readable(slot.channel, 0.5)
    slot.arena.lease_until = clock.now() + 1000
    assert isinstance(slot.hear(), Done)


def test_a_stage_touches_no_row_before_its_flag_is_set(slot):
    assert slot.start() == READY
    flag = slot.flags.new()
    slot.hand_over(lease_s=1000, after=[flag])
    assert slot.hear() == NotStarted()
    assert not slot.has_recorded()
    slot.flags.set(flag)
    slot.hand_over(lease_s=1000, after=[flag])
    assert isinstance(slot.hear(), Done)


def test_an_announced_step_sets_its_flag_only_under_a_lease(slot):
    assert slot.start(WAITING_STAGE) == READY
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
    assert slot.start() == READY
    first = slot.process
    refusal = slot.start()
    assert isinstance(refusal, Failed) and "another process holds this device slot" in refusal.error
    first.kill()
    first.wait()
    assert slot.start() == READY


def test_a_stage_on_other_bytes_says_that_retrying_will_not_help(slot):
    write_model(slot.folder, 2, seed=2)
    refusal = slot.start()
    assert isinstance(refusal, Failed) and refusal.bad_model


def test_a_stage_with_other_arithmetic_never_serves(slot):
    slot.pin = msgspec.structs.replace(slot.pin, arithmetic="stand-in 0")
    refusal = slot.start()
    assert isinstance(refusal, Failed) and "arithmetic" in refusal.error


def test_even_a_stopped_stage_dies_with_its_lifeline(slot):
    assert slot.start() == READY
    slot.process.send_signal(signal.SIGSTOP)
    slot.lifeline = slot.lifelines = None
    ended = Descriptor(os.pidfd_open(slot.process.pid))
    assert is_readable(ended.number, 10)


def test_a_child_whose_lifeline_was_dropped_first_exits():
    script = "from ringserve.system.linux import die_without; print(1); die_without(0); print(2)"
    script = f"import sys; sys.stdin.read(); {script}"
    done = subprocess.run([sys.executable, "-uc", script], input=b"", capture_output=True)
    assert done.stdout == b"1\n"


def test_even_a_stopped_node_dies_with_its_launcher():
    script = """
import os, signal, sys
from ringserve.system.linux import die_with
parent = os.getpid()
if not os.fork():
    die_with(parent)
    print(os.getpid(), flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
sys.stdin.read()
"""
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", script], stdin=pipe, stdout=pipe) as launcher:
        node = os.pidfd_open(int(launcher.stdout.readline()))
        signal.pidfd_send_signal(node, signal.SIGSTOP)
    try:
        assert is_readable(node, 10)
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(node, signal.SIGKILL)
        os.close(node)


def test_a_child_whose_parent_died_first_exits():
    script = "from ringserve.system.linux import die_with; print(1); die_with(-1); print(2)"
    assert subprocess.run([sys.executable, "-uc", script], capture_output=True).stdout == b"1\n"


def test_a_stage_that_is_killed_before_it_is_born_dies_at_birth():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        child = Child(None, None)
        child.kill()
        child.born(process.pid, Descriptor(os.pidfd_open(process.pid)))
    assert process.returncode == -signal.SIGKILL


def fill_two_blocks(slot):
    """Run 40 rows into blocks 4, 2 and 5, and return a view of the cache."""
    table = sequence_table(range(40), Options(1), [4, 2, 5])
    table["stamp"][[15, 31]] = b"a" * STAMP.itemsize, b"b" * STAMP.itemsize
    slot.arena.lease_until = clock.now() + 1000
    slot.arena.table(0, 40)[:] = table
    slot.add_checksum(40)
    slot.channel.sendall(frame(Run(RING, 1, [(0, 40, 0)], 1)))
    assert isinstance(slot.hear(), Done)
    return Blocks(memoryview(mmap.mmap(slot.cache, 0)), READY.layout, 8)


def in_use(blocks):
    return np.flatnonzero(blocks.seals.records["next_position"]).tolist()


def restart(slot):
    slot.process.kill()
    slot.process.wait()
    return slot.start(source=Source.KEPT)


def adopt(slot):
    slot.channel.close()
    return slot.launch(Source.ORPHAN)


@pytest.mark.parametrize("again", [restart, adopt])
def test_only_whole_and_undamaged_blocks_are_kept(slot, again):
    assert slot.start() == READY
    blocks = fill_two_blocks(slot)
    assert in_use(blocks) == [2, 4, 5]
    (slot.folder / "model.safetensors").unlink()
    assert again(slot) == READY
    assert in_use(blocks) == [2, 4]
    blocks.planes[0][2, 5] ^= 1
    assert again(slot) == READY
    assert in_use(blocks) == [4]


@pytest.mark.parametrize("again", [restart, adopt])
def test_damaged_weights_are_never_used(slot, again):
    assert slot.start() == READY
    os.pwrite(slot.weights, b"\0", 400)
    refusal = again(slot)
    assert isinstance(refusal, Failed) and "damaged" in refusal.error and not refusal.bad_model


def test_saved_blocks_are_verified_and_the_first_of_each_wins(slot):
    assert slot.start() == READY
    old = fill_two_blocks(slot)
    good = old.save([4])
    old.planes[0][[2, 4], 0] ^= 1
    slot.saved = [memory_file("saved")]
    os.write(slot.saved[0], good + old.save([2, 4, 5]) + b"cut short")
    slot.process.kill()
    assert slot.start() == READY
    new = Blocks(memoryview(mmap.mmap(slot.cache, 0)), READY.layout, 8)
    assert in_use(new) == [4] and new.save([4]) == good


def test_blocks_that_another_load_saved_count_for_nothing(slot):
    assert slot.start() == READY
    slot.saved, saved = [memory_file("saved")], fill_two_blocks(slot).save([2, 4])
    os.write(slot.saved[0], saved)
    slot.process.kill()
    slot.ring = RingId(7, 99, "east")
    assert slot.start() == READY
    assert in_use(Blocks(memoryview(mmap.mmap(slot.cache, 0)), READY.layout, 8)) == []


def test_an_orphan_that_held_its_output_never_releases_it_and_frees_its_record(slot):
    assert slot.start(PAUSING_STAGE) == READY
    flag = slot.flags.new()
    slot.hand_over(lease_s=1000, flag=flag, notice_s=100)
    os.waitpid(slot.process.pid, os.WUNTRACED)
    slot.arena.lease_until = 0
    slot.process.send_signal(signal.SIGCONT)
    assert slot.hear() == Held()
    old = record.Mapping(slot.record)
    slot.stack.callback(old.close)
    assert adopt(slot) == READY
    old.lock()
    assert slot.flags.peek(flag) is Outcome.PENDING


@pytest.mark.parametrize(
    ("source", "least_s"),
    [(Source.DISK, 1), (Source.KEPT, 1 + 0.2), (Source.STAGED, 1 + 0.2 + 2 * 2.9 / 25)],
)
def test_a_process_that_was_not_parked_is_charged_its_start(slot, source, least_s):
    assert slot.start() == READY
    slot.process.kill()
    slot.settings = {"load_s": 1}
    started = clock.now()
    assert slot.start(source=source) == READY
    assert clock.now() >= started + least_s
