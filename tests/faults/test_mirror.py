"""A standby's mirror of the cache, on real processes, with every answer checked."""

import os
from pathlib import Path

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.faults.scenario import BRISK, completion

PROMPT, STREAMS = 4000, 4


def lose_a_host(cluster, start, victim, before=lambda: None):
    """Return how many rows the first stage ran again."""
    run = start(cluster.plan(ring("east", "h1 h1 h2 h3", 12, "h7"), stand_in=BRISK))
    answers = [run.send(completion(PROMPT, 600, seed=seed)) for seed in range(STREAMS)]
    run.streams(STREAMS)
    wait_for(lambda: least_rows(cluster) > 0.98 * PROMPT * STREAMS, "its copies")
    before()
    cluster.kill(victim, whole_host=True)
    assert [answer.result().outcome for answer in answers] == ["complete"] * STREAMS
    cluster.restart(victim)
    run.judge()
    stages = run.assert_exact_usage().stages
    return sum(stage.repeated_rows for stage in stages if stage.index == 0)


def image_files(cluster):
    descriptors = Path(f"/proc/{cluster.node('h7').process.pid}/fd").iterdir()
    return [path for path in descriptors if "ringserve-mirror" in os.path.realpath(path)]


def least_rows(cluster):
    """In any stage's image. A block of 16 rows and three layers is saved in 64 bytes."""
    return min((path.stat().st_size // 4 for path in image_files(cluster)), default=0)


@pytest.mark.parametrize("victim", ["h1", "h2", "h3"], ids=["head", "middle", "last"])
def test_a_takeover_runs_again_only_what_the_mirror_lacks(cluster, start, victim):
    assert lose_a_host(cluster, start, victim) < PROMPT


def test_a_damaged_mirror_costs_a_replay_and_no_answer(cluster, start):
    def damage():
        for path in image_files(cluster):
            with path.open("r+b") as file:
                data = bytearray(file.read())
                # The last byte of each record of 64 is the cache's own, and no part of its seal.
                data[63::64] = bytes(byte ^ 1 for byte in data[63::64])
                file.seek(0)
                file.write(data)

    assert lose_a_host(cluster, start, "h2", damage) >= PROMPT * STREAMS
