"""Stages, agents and hosts die while blocks move between the tiers. Every answer is checked."""

import mmap
from contextlib import contextmanager
from threading import Event

import numpy as np
import psutil
import pytest

from ringserve.backends.registry import backend_for
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.watch import settle
from tests.backends.models import tiny_model
from tests.faults.scenario import completion, in_background, kill_stage, memory_files

PROMPTS, LONG = 3, 2001
ROOM_FOR_ONE = {"cache_rows": 2048, "queue_s": 600}


def host_cache(cluster):
    return cluster.json("status")["rings"][0]["host_cache"]


def spilled(cluster, start, *standby):
    """A ring on which a fetch takes many times as long as the row that follows it."""
    east = ring("east", "h1 h2 h3", 192, *standby)
    model = {"model": cluster.model(1, 192), "stand_in": {"load_s": 0.2}}
    run = start(cluster.plan(east, limits=ROOM_FOR_ONE, **model))
    for seed in range(PROMPTS):
        run.ask(completion(LONG, 1, seed=seed))
        rows = (seed + 1) * (LONG - 1)
        wait_for(lambda rows=rows: host_cache(cluster)["spilled_rows"] >= rows, "it to spill")
    return run


@contextmanager
def fetching(run):
    """Have the prompts evict each other. Give a function that waits for some more answers."""
    stop, cached = Event(), []

    def repeat(seed):
        while not stop.is_set():
            exchange = run.ask(completion(LONG, 1, seed=seed))
            cached.append(exchange.tokens[1] if exchange.outcome == "complete" else None)

    def more():
        count = len(cached) + 3 * PROMPTS
        wait_for(lambda: len(cached) >= count, "more answers")
        return cached

    clients = [in_background(repeat, seed) for seed in range(PROMPTS)]
    try:
        more()
        yield more
    finally:
        stop.set()
    for client in clients:
        client.result()


def test_spilled_blocks_outlive_each_stage(cluster, start):
    run = spilled(cluster, start)
    with fetching(run) as more:
        for index in range(3):
            kill_stage(run, index)
            assert set(more()) == {LONG - 1}
    run.judge()


@pytest.mark.parametrize("host", ["h1", "h2"], ids=["head", "middle"])
def test_spilled_blocks_outlive_an_agent(cluster, start, host):
    run = spilled(cluster, start)
    with fetching(run) as more:
        cluster.kill(host)
        cluster.restart(host)
        assert set(more()) == {LONG - 1}
    run.judge()


def test_a_lost_host_takes_the_tier_with_it_and_its_standby_starts_another(cluster, start):
    run = spilled(cluster, start, "h7")
    with fetching(run) as more:
        cluster.kill("h2", whole_host=True)
        assert None not in more()
    cluster.restart("h2")
    settle(cluster)
    before = host_cache(cluster)["fetched_rows"]

    def fetches_again():
        for seed in range(PROMPTS):
            run.ask(completion(LONG, 1, seed=seed))
            use = host_cache(cluster)
        return use["fetched_rows"] > before

    wait_for(fetches_again, "blocks to come from the standby's tier")
    run.judge()


@pytest.mark.parametrize("backend", ["stand-in", "llama"])
def test_a_prompt_comes_back_from_the_tier_and_is_computed_again_if_damaged(
    cluster, start, backend
):
    folder = cluster.model(1, 3)
    if backend == "llama":
        folder = tiny_model(cluster.root / "tiny", max_position_embeddings=4096)
    run = start(cluster.plan(ring("east", "h1 h2 h1", 3), limits={"cache_rows": 336}, model=folder))

    def cached_tokens(seed):
        prompt = np.random.default_rng(seed).integers(10, 200, 321).tolist()
        exchange = run.ask(completion(1, 8) | {"prompt": prompt, "seed": seed})
        assert exchange.outcome == "complete"
        return exchange.tokens[1]

    for seed in 1, 2:
        assert cached_tokens(seed) == 0
        wait_for(lambda seed=seed: host_cache(cluster)["spilled_rows"] >= 320 * seed, "it to spill")
    assert cached_tokens(1) == 320
    [stage] = run.stages(host="h2")
    [file] = memory_files(psutil.Process(stage.pid), "ringserve-cache")
    damage_copies(file, folder)
    assert cached_tokens(2) < 320
    wait_for(lambda: host_cache(cluster)["failed_rows"], "status to show the damage")
    run.judge()


def damage_copies(file, folder):
    """Change a bit in each place of a stage with one layer. The places end its file."""
    backend = backend_for(folder)
    size = sum(backend.layout(folder, backend.pin(folder, {}), range(1, 2)).planes)
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as memory:
        for place in range(1, 1 + 4 * 336 // 16):
            memory[size // 2 - place * size] ^= 1
