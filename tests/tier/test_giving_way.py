"""A tier costs its host nothing that it could do without one."""

import errno
import os
from contextlib import suppress

import psutil

from ringserve.backends.registry import backend_named
from ringserve.host.agent import instructions as do
from ringserve.host.memory.tiers import HostMemory
from ringserve.host.stage import loading
from ringserve.host.stage.messages import Moved, ReadAhead, TierSize, Trim
from ringserve.system import host_memory
from ringserve.system.errors import RingserveError
from ringserve.system.linux import Descriptor, memory_file
from tests.backends.models import tiny_model
from tests.safeguards.rig import Agent
from tests.tier.rings import TieredRing


def unleased(available_and_total):
    host = Agent("h2", "h1 h2 h3")
    host.stage.tier.size = TierSize(100, 10)
    host.stage.tier.held = host.stage.tier.granted = 100
    host.core.use_memory(HostMemory(available_and_total))
    for _ in range(8):
        host.tick()
    return host


def test_a_host_takes_memory_back_from_a_ring_that_is_down():
    host = unleased(lambda: (400, 10_000))
    assert [each.order for each in host.take(do.MoveBlocks)] == [Trim(40)]
    host.say(Moved(held=40))
    assert host.stage.tier.held == 40


def test_a_trimmed_tier_still_has_the_start_of_each_prefix():
    ring = TieredRing()
    prompt = ring.evicted()
    assert ring.stage.tier.trim(40).held == 40
    assert ring.talk(prompt).cached == 320


def test_an_agent_that_is_out_of_descriptors_goes_on(monkeypatch):
    def fail():
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(psutil, "virtual_memory", fail)
    assert unleased(host_memory.available_and_total).stage.tier.granted == 100


def test_larger_weights_are_read_once_the_tiers_have_given_way(tmp_path, monkeypatch):
    folder = tiny_model(tmp_path)
    job = ReadAhead(str(folder), backend_named("llama").pin(folder, {}), (0, 2), {})
    free = iter([0, 0, 0])
    monkeypatch.setattr(host_memory, "available_and_total", lambda: (next(free, 10**9), 10**9))
    memory = Descriptor(memory_file("weights"))
    with suppress(RingserveError):
        loading.read_ahead(job, memory.number)
    assert os.fstat(memory.number).st_size
