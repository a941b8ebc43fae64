"""Promise 2: a stale message condemns its sender, and never disturbs a current stage.

Each test speaks for a stale node of its own cluster, with that cluster's credentials.
"""

import asyncio

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.host.net import joining
from ringserve.host.net.meter import Meter
from ringserve.host.net.wire import Sender
from ringserve.host.stage.arena import frame_bytes
from ringserve.protocol import link as links
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.control import AgentToLoader, Current
from ringserve.protocol.fence import Refused
from ringserve.protocol.handshake import Identity
from ringserve.protocol.ring import Alarm, Ask, Batch, Heartbeat, Lane, Returned
from ringserve.protocol.sessions import Cancel, Confirm, HeadToGateway, Open
from ringserve.protocol.state_file import StateFile
from ringserve.protocol.tcp import Path
from tests.faults.scenario import BRISK, EAST, ONCE


def stored_assignment(cluster, host):
    return StateFile(cluster.node(host).state_dir, Cluster(cluster.folder).id).read()


@pytest.fixture
def reloaded(cluster, start):
    """Generation 2 under load, and the assignment that h2 had under generation 1.

    After the test, generation 2 must have the same processes and have replayed nothing.
    """
    run = start(cluster.plan(EAST, stand_in=BRISK))
    old = stored_assignment(cluster, "h2")
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    run.load_up(30, ONCE)
    stages = cluster.stages()
    yield run, old
    run.answers(generation=2)
    run.judge()
    assert cluster.stages() == stages
    assert not any(stage.repeated_rows for stage in run.assert_exact_usage(2).stages)
    assert {s.generation for each in run.process_lists()[-5:] for s in each.stages} == {2}


async def offer_rows(identity, address, ring):
    """Make a link for rows, send one batch, and return what the agent says to that."""
    messages = await links.dial(identity, address, "ring")
    link = await links.dial(identity, address, "rows")
    sockets, secret = await joining.join(link, "")
    assert not secret
    sender = Sender(sockets, None, None, Meter(Path()), lambda *sent: None, lambda why: None)
    sender.start()
    batch = Batch(ring, 10**6, Lane.DECODE, 0, 1, probe=True, stage=2)
    sender.send(1, batch, memoryview(bytes(frame_bytes(1, 16_384))), 0)
    try:
        return await messages.receive(msgspec.msgpack.Decoder(Refused), 60)
    finally:
        sender.stop()
        link.abort()
        messages.abort()


async def refusals(identity, address, purpose, messages):
    link = await links.dial(identity, address, purpose)
    decoder, heard = msgspec.msgpack.Decoder(HeadToGateway), []
    for message in messages:
        link.send(message)
    while len(heard) < sum(not isinstance(message, Refused) for message in messages):
        if isinstance(reply := await link.receive(decoder, 60), Refused):
            heard.append(reply)
    link.abort()
    return set(heard)


def test_frames_of_another_generation_change_nothing(cluster, reloaded):
    _, old = reloaded
    retired = old.loads[0].load.ring_id("east")
    current = stored_assignment(cluster, "h2").loads[0].load.ring_id("east")
    [notice] = stored_assignment(cluster, "h2").notices
    same_number = replace(current, load_id=current.load_id ^ 1)
    credentials = Cluster(cluster.folder)
    for ring in (retired, same_number, replace(current, generation=3)):
        refusal = Refused(ring, notice=notice) if ring is retired else Refused(ring)
        agent = Identity(credentials, "agent", "stale")
        assert uvloop.run(offer_rows(agent, cluster.node("h2").address, ring)) == refusal
        between_agents = [
            Refused(ring),
            Heartbeat(ring, (1, 2), (1, 1), ready=False),
            Ask(ring),
            *(Alarm(ring, epoch) for epoch in range(5)),
            *(Returned(ring, 1, [(Lane.DECODE, n, [(7, b" x", True)])]) for n in range(200)),
        ]
        for host in ("h1", "h2", "h3"):
            address = cluster.node(host).address
            assert uvloop.run(refusals(agent, address, "ring", between_agents)) == {refusal}
        from_gateway = [
            Refused(ring),
            Open(ring, 1, bytes(16), "", bytes(40), Options(max_tokens=5)),
            Cancel(ring, 1),
            Confirm(ring, 0),
        ]
        gateway, head = Identity(credentials, "gateway", "stale"), cluster.node("h1").address
        assert uvloop.run(refusals(gateway, head, "sessions", from_gateway)) == {refusal}


async def replay_assignment(cluster, assignment):
    """Be the loader to h2 until it has sent three statuses after being given this assignment."""
    identity = Identity(Cluster(cluster.folder), "loader", "loader")
    decoder, done = msgspec.msgpack.Decoder(AgentToLoader), asyncio.Event()

    async def converse(link):
        await link.receive(decoder)
        link.send(assignment)
        for _ in range(4):
            status = await link.receive(decoder)
            assert {stage.ring.generation for stage in status.stages} == {2}
            link.send(Current(status.asked_at, lease_s=3600))
        done.set()

    def objection(hello):
        return None if (hello.name, hello.purpose) == ("h2", "control") else "not for you"

    with links.bind(cluster.node("loader").address) as listener:
        async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
            serving = tasks.create_task(
                links.serve(identity, listener, converse, objection=objection)
            )
            await done.wait()
            serving.cancel()


def test_a_start_that_arrives_after_its_unload_changes_nothing(cluster, reloaded):
    _, old = reloaded
    current = stored_assignment(cluster, "h2")
    cluster.kill("loader")
    uvloop.run(replay_assignment(cluster, old))
    # Even under the newest number, and with no tombstone, as from a loader that has forgotten.
    forgetful = replace(current, loads=old.loads + current.loads, tombstones=old.tombstones)
    uvloop.run(replay_assignment(cluster, forgetful))
    cluster.restart("loader")


def test_a_start_and_its_unload_that_both_waited_out_a_pause_leave_nothing(cluster, reloaded):
    with cluster.paused("h2"):
        cluster.load(cluster.plan(EAST, model=cluster.model(3)), "--no-wait")
        assert not cluster.unload(3).error


def test_an_unload_for_another_generation_changes_nothing(cluster, reloaded):
    assert not cluster.unload(1).error
    cluster.run("unload", 3, check=False)
    assert [load["state"] for load in cluster.json("status")["loads"]][:2] == ["retired", "serving"]
