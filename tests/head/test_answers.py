"""Rewinds, preemption and the prefix cache change no answer, on either back end."""

from collections import defaultdict
from random import Random

import pytest

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES, MAX_SAMPLER_BYTES
from ringserve.backends.reference import Reference
from ringserve.backends.stand_in.weights import write_model
from ringserve.head.room import Room
from ringserve.rows import PROBE
from tests.backends.models import tiny_model
from tests.head.playing import play
from tests.head.ring import Pipeline


@pytest.fixture(scope="module", params=["stand-in", "llama"])
def folder(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    if request.param == "llama":
        return tiny_model(folder)
    write_model(folder, 3, seed=1)
    return folder


@pytest.mark.parametrize("seed", range(4))
def test_every_answer_is_the_references_through_losses_and_a_full_cache(folder, seed, monkeypatch):
    monkeypatch.setattr(Room, "would_overflow", lambda *_: False)  # So that it must preempt.
    random = Random(seed)
    ring = Pipeline(3, row_s=4e-4, folder=folder, checks=True, cache_rows=640, queue_s=500)
    requests = play(ring, random, lambda: {"seed": random.getrandbits(64)})
    reference = Reference(folder)
    for request in requests:
        expected = [token for token, _, _ in reference.generate(request.prompt, request.options)]
        assert request.tokens == expected[: len(request.tokens) if request.ended else None]
        assert not request.tokens or request.ended in ("", "cancelled", "lost")
    assert sum(request.finished for request in requests) > 20
    assert ring.head.report(True, 0).preempted

    ends = defaultdict(lambda: None)
    for table in ring.tables:
        for attempt, position in table[table["flags"] & PROBE == 0][["session", "position"]]:
            assert ends[attempt] in (None, position), "an attempt ran a position twice"
            ends[attempt] = position + 1
    ring.run(1)
    assert ring.head.work.cache.held == 0


@pytest.mark.parametrize("seed", range(20))
def test_every_attempt_brings_its_sampler_and_no_batch_has_too_many(seed):
    random = Random(seed)
    ring = Pipeline(3, row_s=4e-5, checks=True, cache_rows=random.choice([640, 9000]), queue_s=500)
    sizes = []
    filled = ring._filled
    ring._filled = lambda batch, data: sizes.append(batch.attachment_bytes) or filled(batch, data)
    burst = [ring.ask(5, 40, options={"sampler": bytes(MAX_SAMPLER_BYTES)}) for _ in range(9)]
    play(ring, random, lambda: {"sampler": bytes(random.choice([0, 9, MAX_SAMPLER_BYTES]))})
    assert all(request.finished or request.ended for request in burst)
    assert MAX_SAMPLER_BYTES < max(sizes) <= MAX_ATTACHMENT_BYTES


@pytest.mark.parametrize("prompt", [32, 33, 300])
def test_a_row_whose_grammar_is_not_ready_runs_again_unseen(prompt):
    ring = Pipeline(checks=True)
    request = ring.ask(prompt, 3)
    request.retries = 2
    ring.run_dry()
    assert not request.retries
    assert (request.tokens, request.cached) == ([prompt - 1, prompt, prompt + 1], 0)
