"""A session that only fills the prefix cache gets the time and the room that no client wants."""

import pytest

from ringserve.protocol.sessions import Share
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape


def test_warming_gives_its_blocks_to_a_client_and_keeps_what_it_has_read():
    ring = Pipeline(4, step_s=0.01, row_s=4e-4, cache_rows=12_000, checks=True)
    history = list(range(10_000))
    warming = ring.ask(history, 1, purpose="warm", conversation=7)
    assert ring.ask(3000, 1, purpose="warm").ended == "overloaded"
    ring.run(2)
    client = ring.ask(3000, 2)
    ring.run_dry()
    assert client.finished and warming.ended == "overloaded"
    assert not ring.head.greet(True, ring.now).conversations
    again = ring.ask(history, 1, purpose="warm", conversation=7)
    ring.run_dry()
    assert again.cached > 1000
    assert ring.head.greet(True, ring.now).conversations == ((7, 10_000),)


def test_warming_waits_for_the_clients_of_every_generation_and_is_no_load():
    ring = ModelRing(Shape(layers=(1, 1), batch_ms=5, row_us=500))
    ring.load(2)
    ring.run(3)
    idle = ring.report(2).spare_rows_per_s
    clients = [ring.ask(2000, 1) for _ in range(5)]
    short, long = (ring.ask(rows, 1, generation=2, purpose="warm") for rows in (500, 100_000))
    ring.run(2)
    assert ring.report(2).spare_rows_per_s == 0
    ring.run(30)
    assert max(client.first for client in clients) < short.first < ring.now < long.first
    assert ring.report(2).wait_s == 0
    assert ring.report(2).spare_rows_per_s == pytest.approx(idle, rel=0.05)


@pytest.mark.parametrize("share", [Share(sessions=1), Share(cache_rows=2000)])
def test_warming_counts_against_no_limit_of_the_tenant_whose_history_it_reads(share):
    ring = Pipeline(4, step_s=0.01, row_s=4e-4)
    warming = ring.ask(3000, 1, purpose="warm", share=share)
    ring.run(0.2)
    client = ring.ask(100, 1, share=share)
    ring.run(1)
    assert client.finished and not (warming.ended or warming.finished)
