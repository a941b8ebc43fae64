"""A node that restarts on the same boot goes on from its last process's memo."""

import math
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.gateway.core import Gateway
from ringserve.protocol import memo_file
from ringserve.protocol.control import Current
from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.memo import Memos
from ringserve.protocol.memo_file import NamedMemo
from ringserve.system import clock
from tests.gateway.rig import SERVING, Rig, load


def memo_of(rig):
    written = []
    memos = Memos(b"", written.append)
    memos.note(rig.core.rings.in_force)
    memos.heard(Current(rig.now, unix_time=5000), rig.now)
    return written[-1]


def restarted(memo, lease_s=LEASE_S):
    rig = Rig()
    memo = Memos(memo, print).take_over(None, rig.now, lambda since: True)
    rig.call("go_on", memo, rig.now + lease_s)
    return rig


def test_a_gateway_serves_from_its_memo_with_no_loader():
    rig = restarted(memo_of(Rig(load(1, a=SERVING))))
    rig.report(1, "a")
    rig.ask()
    assert rig.core.healthy and len(rig.opens) == 1


def test_a_gateway_that_restarts_with_no_loader_serves_for_the_rest_of_its_lease():
    rig = restarted(memo_of(Rig(load(1, a=SERVING))), lease_s=100)
    rig.report(1, "a")
    for is_admitted in True, False:
        rig.wait(61)
        before = len(rig.opens)
        rig.ask()
        assert rig.core.healthy == (len(rig.opens) > before) == is_admitted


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


@pytest.mark.parametrize("event", ["none", "lease ends", "reboot", "other folder", "it has left"])
def test_a_gateways_memo_is_only_for_its_lease_boot_and_folder(tmp_path, monkeypatch, event):
    identity = SimpleNamespace(name="g", cluster=SimpleNamespace(id="c"))
    first = NamedMemo(tmp_path, identity, tmp_path)
    first.write(b"memo")
    first.keep_lease(until := clock.now() + LEASE_S)
    assert not NamedMemo(tmp_path, identity, tmp_path).left, "its writer still runs"
    if event == "it has left":
        first.remove()
    elif event == "reboot":
        monkeypatch.setattr(memo_file, "BOOT_ID", SimpleNamespace(read_text=lambda: "another"))
    del first
    monkeypatch.setattr(clock, "now", lambda: until - (event != "lease ends"))
    second = NamedMemo(tmp_path, identity, tmp_path.parent if event == "other folder" else tmp_path)
    expected = (b"memo", until) if event == "none" else (b"", -math.inf)
    assert (second.left, second.lease_until) == expected
