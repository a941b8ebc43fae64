"""A hung process is left behind within seconds, once something else can do its work."""

import asyncio

import uvloop

from ringserve.proof.history import now
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity
from tests.known.marks import given, known
from tests.net.loaders import Loader, stay


@known("a silent link is kept, so that a loader's pause brings no storm of handshakes")
def test_the_loaders_one_address_is_dialled_again_soon_after_the_leader_hangs(tmp_path):
    leader = Loader("leader")
    credentials.issue(tmp_path)
    Settings("c", (leader.address,)).write(tmp_path)
    cluster, leader.leads = Cluster(tmp_path), True

    async def is_dialled_again():
        running = asyncio.create_task(leader.run(cluster))
        heard = stay(Identity(cluster, "agent", "h1"))
        await asyncio.wait_for(leader.links.get(), HANG_S)
        again, _ = await asyncio.wait([asyncio.create_task(leader.links.get())], timeout=SILENT_S)
        given(not (running.done() or heard.task.done()))
        return bool(again)

    with leader.listener:
        assert uvloop.run(is_dialled_again())


def test_a_load_that_goes_round_a_hung_host_does_not_wait_for_the_broken_ring_s_room(cluster):
    """`hung_s` is long, so that it never runs out within the test on a busy machine."""
    tables = {"stand_in": {"batch_ms": 1.2, "device_gb": 73}, "limits": {"hung_s": HANG_S}}
    cluster.up(cluster.plan(ring("east", "h1 h2", 16), **tables), "--spare-hosts", "h7")
    new = cluster.plan(ring("east", "h1 h7", 16), model=cluster.model(2, 16), **tables)

    def state():
        return cluster.json("status")["loads"][-1]["state"]

    with cluster.paused("h2"):
        cluster.load(new, "--no-wait")
        until = now() + 20
        wait_for(lambda: state() != "placing" or now() > until, "generation 2")
        given(state() != "failed")
        assert state() == "serving"
