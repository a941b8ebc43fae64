"""A node's memory on disk."""

import asyncio

import uvloop

from ringserve.proof.local import HANG_S, wait_for
from ringserve.protocol import state_file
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
    state, mark = StateFile(tmp_path, "c"), Mark(5, 6, 7, 8, b"signed")

    async def main():
        state.keep_mark(mark)
        storing = asyncio.create_task(state.store_marks())
        await asyncio.to_thread(wait_for, (tmp_path / "mark.json").exists, "the file")
        storing.cancel()

    uvloop.run(main())
    assert StateFile(tmp_path, "c").mark == mark
    (tmp_path / "mark.json").write_bytes(b"\xff{")
    assert StateFile(tmp_path, "c").mark is None
