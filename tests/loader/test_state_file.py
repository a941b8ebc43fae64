"""A node's memory on disk."""

import asyncio
import os
from random import Random

import pytest
import uvloop
from msgspec.structs import replace

from ringserve.proof.local import HANG_S, wait_for
from ringserve.protocol import state_file
from ringserve.protocol.control import Seal
from ringserve.protocol.marks import Mark
from ringserve.protocol.state_file import StateFile
from tests.safeguards.rig import RETIRED, RING, assignment


def test_the_newest_assignment_is_stored_whole_once_the_disk_takes_it(tmp_path, monkeypatch):
    monkeypatch.setattr(state_file, "STORE_RETRY_S", 0.01)
    folder, tries = tmp_path / "not yet", asyncio.Queue()
    state = StateFile(folder, "c")
    newest = assignment("h1 h2", RING, sequence=2, tombstones=RETIRED)

    async def main():
        state.keep(assignment("h1 h2", RING))
        state.keep(newest)
        storing = asyncio.create_task(state.run(lambda *result: tries.put_nowait(result)))
        known, problem = await tries.get()
        assert known is newest and "cannot write" in problem
        folder.mkdir()
        while (await tries.get())[1]:
            pass
        storing.cancel()

    uvloop.run(asyncio.wait_for(main(), HANG_S))
    assert state.read() == newest


def test_a_mark_outlives_its_node(tmp_path):
    state, mark = StateFile(tmp_path, "c"), Mark(5, 6, b"signed")

    async def main():
        state.keep_mark(mark)
        storing = asyncio.create_task(state.store_marks())
        await asyncio.to_thread(wait_for, (tmp_path / "head.json").exists, "the file")
        storing.cancel()

    uvloop.run(main())
    assert StateFile(tmp_path, "c").mark == mark
    (tmp_path / "head.json").write_bytes(b"\xff{")
    assert StateFile(tmp_path, "c").mark is None


def large(sequence, seed=0):
    return replace(
        assignment("h1 h2", RING, sequence=sequence),
        seal=Seal(Random(seed).randbytes(300_000), b""),
    )


def test_a_change_to_a_large_assignment_writes_only_a_patch(tmp_path):
    state = StateFile(tmp_path, "c")
    state.write(large(1))
    whole = (tmp_path / "assignment.json").read_bytes()
    for sequence in 2, 3:
        assert not state.write(large(sequence))
        assert StateFile(tmp_path, "c").read() == large(sequence)
    assert (tmp_path / "assignment.json").read_bytes() == whole
    assert (tmp_path / "assignment.patch").stat().st_size < 1000


@pytest.mark.parametrize(
    "later", [large(3, seed=1), assignment("h1 h2", RING, sequence=3)], ids=["large", "small"]
)
def test_a_patch_is_not_applied_to_a_later_file(tmp_path, later):
    state = StateFile(tmp_path, "c")
    for known in large(1), large(2), later:
        state.write(known)
    assert StateFile(tmp_path, "c").read() == later


def test_a_damaged_patch_is_an_empty_disk(tmp_path):
    state, patch = StateFile(tmp_path, "c"), tmp_path / "assignment.patch"
    state.write(large(1))
    state.write(large(2))
    patch.write_bytes(patch.read_bytes()[:-3])
    assert StateFile(tmp_path, "c").read() is None


def test_a_crash_at_any_step_of_a_write_leaves_the_old_assignment_or_the_new(tmp_path, monkeypatch):
    found = []
    monkeypatch.setattr(os, "fsync", lambda _: found.append(StateFile(tmp_path, "c").read()))
    small, old = assignment("h1 h2", RING, sequence=7), None
    lives = [large(1), large(2), large(3), large(4, 1), large(5, 1)], [large(6, 1), small, large(8)]
    for life in lives:
        state = StateFile(tmp_path, "c")
        for new in life:
            state.write(new)
            assert found == [old, new]
            old = found.pop()
            found.clear()


def test_no_flipped_bit_gives_another_assignment(tmp_path):
    state, known = StateFile(tmp_path, "c"), assignment("h1 h2", RING, tombstones=RETIRED)
    state.write(known)
    sound = (path := tmp_path / "assignment.json").read_bytes()
    for at in range(len(sound)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 3]) + sound[at + 1 :])
        assert state.read() in (known, None), at
