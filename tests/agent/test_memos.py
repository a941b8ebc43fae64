"""A node that restarts on the same boot goes on from its last process's memo."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.gateway.core import Gateway
from ringserve.protocol.control import Current, Hold
from ringserve.protocol.memo import LEASE_S, Memos
from ringserve.protocol.memo_file import NamedMemo
from ringserve.system import clock
from tests.gateway.rig import DRAINING, SERVING, Rig, load, ring_id


def memo_of(rig):
    written = []
    memos = Memos(b"", written.append)
    memos.note(rig.core.rings.in_force, rig.core.drained)
    memos.heard(Current(rig.now, unix_time=5000), rig.now)
    return written[-1]


def restarted(memo):
    rig = Rig()
    memo = Memos(memo, print).take_over(None, rig.now, lambda since: True)
    rig.call("go_on", memo, rig.now + LEASE_S)
    return rig


def test_a_gateway_serves_from_its_memo_with_no_loader():
    rig = restarted(memo_of(Rig(load(1, a=SERVING))))
    rig.report(1, "a")
    rig.ask()
    assert rig.core.healthy and len(rig.opens) == 1


@pytest.mark.parametrize("word", ["none", "early hold", "late hold", "late assignment"])
def test_a_memo_admits_no_request_after_its_lease_unless_a_loader_has_spoken(word):
    rig = restarted(memo_of(Rig(load(1, a=SERVING))))
    if word == "early hold":
        rig.call("from_loader", Hold(()))
    rig.wait(LEASE_S + 1)
    if word.startswith("late"):
        rig.call("from_loader", Hold(()) if word == "late hold" else rig.core.rings.known)
    rig.report(1, "a")
    rig.ask()
    assert rig.core.healthy == bool(rig.opens) == (word in ("early hold", "late assignment"))


def test_a_ring_that_was_reported_as_drained_is_not_used_after_a_restart():
    before = Rig(load(1, a=DRAINING), load(2, b=SERVING))
    before.wait(200)
    assert before.core.drained == (ring_id(1, "a"),)
    assert restarted(memo_of(before)).core.drained == before.core.drained


def test_the_disks_word_never_enters_a_memo():
    rig = Rig()
    rig.core = Gateway(rig.now, Random(0), Rig(load(1, a=SERVING)).core.rings.known)
    assert not restarted(memo_of(rig)).core.rings.views


@pytest.mark.parametrize("flaw", ["cut short", "newer disk", "no usage log"])
def test_a_memo_that_cannot_be_used_is_of_no_use_to_a_later_process_either(flaw):
    rig = Rig(load(1, a=SERVING))
    written = [memo_of(rig)[: -1 if flaw == "cut short" else None]]
    stored = replace(rig.core.rings.known, sequence=9 if flaw == "newer disk" else 0)
    memos = Memos(written[0], written.append)
    assert not memos.take_over(stored, rig.now, lambda since: flaw != "no usage log").known
    assert not restarted(written[-1]).core.rings.views


@pytest.mark.parametrize("event", ["none", "a minute passes", "other folder", "it has left"])
def test_a_gateways_memo_is_only_for_a_prompt_restart_on_its_folder(tmp_path, monkeypatch, event):
    identity = SimpleNamespace(name="g", cluster=SimpleNamespace(id="c"))
    first = NamedMemo(tmp_path, identity, tmp_path)
    first.write(b"memo")
    first.show_life()
    assert not NamedMemo(tmp_path, identity, tmp_path).left, "its writer still runs"
    if event == "it has left":
        first.remove()
    del first
    later = clock.now() + LEASE_S * (event == "a minute passes")
    monkeypatch.setattr(clock, "now", lambda: later)
    folder = tmp_path.parent if event == "other folder" else tmp_path
    assert NamedMemo(tmp_path, identity, folder).left == (b"memo" if event == "none" else b"")
