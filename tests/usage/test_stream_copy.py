"""A gateway's running streams are billed though it is killed and loses its shared memory."""

import signal
from contextlib import suppress
from pathlib import Path

import httpx
import psutil
import pytest
from msgspec.structs import replace

from ringserve.proof.local import wait_for
from ringserve.usage import log, stream_copy
from ringserve.usage.streams import Streams
from tests.usage.bills import RING
from tests.usage.world import answered, full, until


def running(number):
    return replace(answered(number), result="unknown", completion_tokens=1)


def counts(path):
    return {each.completion_id: each.completion_tokens for each in stream_copy.left_in(path)}


@pytest.mark.parametrize("fault", ["full", "emptied", "lost with the power"])
def test_a_killed_gateway_s_streams_outlive_its_memory(story, tmp_path, monkeypatch, fault):
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.gateway() as gateway:
            if fault == "full":
                monkeypatch.setattr(gateway.streams, "_open", full)
            gateway.passed(7, running(1), is_last=False)
            gateway.streams.count(7, 120)
            path = gateway._scribe.stream_copy._path
            await until(lambda: counts(path) == {"cmpl-1": 120})
        for each in tmp_path.glob("ringserve-streams-*"):
            each.unlink()
        if fault == "lost with the power":
            world.disk = log.Disk(lambda _: b"another boot", memory=tmp_path)
        async with world.loader(), world.gateway():
            tokens, gaps = await world.usage("completion_tokens", by=("tenant",))
            await until(lambda: not path.exists())
        assert tokens == (0 if fault == "lost with the power" else 120) and "g lost" in gaps

    story(tell)


def test_a_slot_s_count_is_never_read_as_another_request_s(tmp_path):
    streams, copy = Streams(tmp_path / "memory"), stream_copy.StreamCopy(path := tmp_path / "copy")
    streams.put(7, running(1))
    streams.count(7, 120)
    copy.write(streams.snapshot())
    first = path.read_bytes()
    streams.free(streams.end(7))
    copy.write(streams.snapshot())
    assert not counts(path)
    streams.put(8, running(2))
    copy.write(streams.snapshot())
    second, middle = path.read_bytes(), stream_copy.TABLE_BYTES
    assert counts(path) == {"cmpl-2": 1}
    for torn in first[:middle] + second[middle:], second[:middle] + first[middle:]:
        path.write_bytes(torn)
        assert not counts(path)
    copy.close()
    streams.close()


def test_a_killed_ring_and_gateway_bill_a_stream_with_no_shared_memory(cluster):
    """The stream stands still before the kill, since a gateway's copy trails it."""
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 5}))
    body = {"model": "m", "prompt": "Hi", "max_tokens": 5000, "ignore_eos": True, "stream": True}
    url, hosts = f"{cluster.gateways[0]}/v1/completions", RING.hosts
    with httpx.stream("POST", url, json=body, timeout=120, trust_env=False) as reply:
        events = (line for line in reply.iter_lines() if line.startswith("data:"))
        for _ in range(20):
            next(events)
        for stage in cluster.stages():
            cluster.signal_stage(stage, signal.SIGSTOP)
        (copy,) = wait_for(
            lambda: list(cluster.node("gw1").state_dir.glob("usage/log/copy-*")), "a copy"
        )
        wait_for(lambda: sum(counts(copy).values()) >= 20, "the copy to have the stream")
        stages = cluster.stages()
        for name in "gw1", *hosts:
            cluster.kill(name)
        for stage in stages:
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                cluster.signal_stage(stage)
    for name in "gw1", *hosts:
        for folder in cluster.node(name).state_dir.glob("usage/log/*-*_3"):
            run = folder.stem.partition("-")[2]
            for path in Path("/dev/shm").glob(f"ringserve-*-{run}*"):
                path.unlink()
        cluster.restart(name)
    wait_for(lambda: all("lost" in gap for gap in cluster.json("usage")["gaps"]), "the logs")
    (line,) = cluster.json("usage", "--by", "tenant")["tenants"]
    assert line["completion_tokens"] >= 20
    assert line["rows"] >= line["prompt_tokens"] + 20 - 1
