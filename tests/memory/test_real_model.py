"""A real model borrows too, and what its cache gives up really leaves the machine's memory."""

import os
from contextlib import closing
from pathlib import Path
from random import Random

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.registry import backend_named
from ringserve.proof.client import Request
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.trial import Trial
from ringserve.rows import cache_blocks
from tests.backends.models import tiny_model

CACHE_ROWS = 4000


def resident_bytes(stage):
    files = Path(f"/proc/{stage.pid}/fd").iterdir()
    return max(f.stat().st_blocks * 512 for f in files if "ringserve-cache" in os.readlink(f))


def test_two_full_caches_take_the_memory_of_one_and_every_answer_is_right(cluster):
    folders = [cluster.root / name for name in ("old", "new")]
    for seed, folder in enumerate(folders):
        tiny_model(folder, seed, num_key_value_heads=6)
    sizes = backend_named("llama").pin(folders[0], {"device_gb": 1}).sizes
    weights, block = sizes.of(range(3))
    whole = cache_blocks(CACHE_ROWS) * block
    limits = {"cache_rows": CACHE_ROWS, "host_cache_rows": 0}
    tables = {"llama": {"device_gb": (weights + whole) / 1e9}, "limits": limits}
    old, new = (cluster.plan(ring("r", "h1", 3), model=folder, **tables) for folder in folders)
    random = Random(1)

    with closing(Trial(cluster, old)) as trial:

        def fill(requests):
            for _ in range(requests):
                body = {"model": "m", "prompt": random.randbytes(200).hex(), "max_tokens": 4}
                answer = trial.traffic.send(Request(cluster.gateways[0], body | {"seed": 1}))
                assert answer.result().outcome == "complete"
            return [resident_bytes(stage) for stage in cluster.stages()]

        assert fill(12)[0] > 0.95 * whole
        cluster.load(new, "--hold", "50%")
        both = fill(30)
        assert min(both) > 0.1 * whole and sum(both) <= whole
        cluster.run("abort")
        wait_for(lambda: sum(fill(12)) > 0.95 * whole, "the old cache to be whole again")
        verdict = trial.conclude()
    assert not verdict.violations, str(verdict)
