"""The logs that each release really wrote are booked whole. `write_logs` adds a release."""

import tarfile
from array import array
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import astuple

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Report
from ringserve.usage.booking import Arrival
from ringserve.usage.log import _split
from ringserve.usage.streams import left_in
from tests.usage.books import Books, ended

HERE = Path(__file__).parent


def booked(logs):
    books = Books(InMemory(), nodes=())
    books.now = 4e9
    for run, (role, data) in enumerate(logs, 1):
        entries, end = _split(data)
        books.ledger.book([Arrival(role, role, books.now, Report(run, 0, 0, end, entries))])
    return books


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0", "0.9.0"])
def test_a_release_s_logs_give_its_bill(release):
    kept = HERE / "released-logs" / release
    books = booked((role, (kept / role).read_bytes()) for role in ("agent", "gateway"))
    (line,) = books.ask("tenant")[0]
    assert [line[key] for key in ("rows", "prompt_tokens", "completion_tokens")] == [42, 40, 3]
    assert not books.size("gaps")


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "325b3d3", "c23142a", "0.7.0"])
def test_the_logs_in_an_old_cluster_s_folder_give_tokens(release):
    with tarfile.open(HERE.parent / "migrate" / "written" / f"{release}.tar.xz") as folder:
        names = [name for name in folder.getnames() if name.endswith(".segment")]
        books = booked(("agent", folder.extractfile(name).read()) for name in names)
    assert sum(line["completion_tokens"] for line in books.ask("tenant")[0])


@pytest.mark.parametrize("by_key", [False, True])
def test_the_counts_that_a_gateway_of_0_7_0_left_are_billed(tmp_path, by_key):
    data = msgpack.encode((*astuple(ended(1, "completed"))[:10], by_key))
    counts = array("I", [50]).tobytes().ljust(4 << 16, b"\0")
    (path := tmp_path / "streams").write_bytes(counts + len(data).to_bytes(2) + data)
    books = Books(InMemory())
    books.deliver(*left_in(path))
    books.checkpoint(1)
    assert books.bill() == [(0, 50, 1)]
