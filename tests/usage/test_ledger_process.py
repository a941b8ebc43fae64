"""The ledger runs apart from the loader's core, and the two are still one node."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive, title
from ringserve.usage import process, service
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.view import LoaderView, Word
from tests.faults.scenario import Scenario, completion
from tests.usage.world import answered, until


def test_the_answers_to_a_query_are_booked_together_though_one_is_late(story, monkeypatch):
    async def tell(world):
        async with world.loader(), world.gateway() as gateway, world.agent() as agent:
            await world.completed()
            earlier = agent._asked
            async with agent._in_round:
                gateway.running = lambda: [answered(1)]
                asking = asyncio.ensure_future(world.completed())
                await asyncio.sleep(4 * service.GATHER_S)
            assert await asking == (1, "")
        answers = [{a.node for a in each if a.report.collected > earlier} for each in booked]
        assert next(filter(None, answers)) == {"g", "h6"}

    booked, book = [], Ledger.book
    monkeypatch.setattr(service, "STRAGGLER_S", 60)
    monkeypatch.setattr(Ledger, "book", lambda self, some: booked.append(some) or book(self, some))
    story(tell)


def test_a_query_that_finds_another_s_answer_waiting_to_be_booked_stops_nothing(story, monkeypatch):
    async def tell(world):
        async with world.loader() as ledger, world.gateway() as gateway, world.agent() as agent:
            await world.completed()
            async with agent._in_round:
                gateway.running = lambda: [answered(1)]
                first = asyncio.ensure_future(world.completed())
                await until(lambda: any(is_answer for *_, is_answer in ledger._waiting))
                second = asyncio.ensure_future(world.completed())
                asked = gateway._asked
                await until(lambda: gateway._asked > asked)
            async with asyncio.timeout(30):
                assert [await first, await second] == [(1, "")] * 2

    monkeypatch.setattr(service, "STRAGGLER_S", 60)
    story(tell)


def test_a_query_just_after_a_long_pause_waits_for_a_node_that_has_yet_to_dial(story, monkeypatch):
    async def tell(world):
        async with world.loader() as ledger:
            async with world.agent():
                await world.usage()
            ledger._awake_since -= service.JOURNAL_S
            time.sleep(service.LIFE_S)  # The ledger stands still too.
            asking = asyncio.ensure_future(world.usage())
            await asyncio.wait([asking], timeout=1)
            async with world.agent():
                assert await asking == (0, "")

    monkeypatch.setattr(service, "GONE_S", service.LIFE_S)
    monkeypatch.setattr(service, "JOURNAL_S", 60)
    story(tell)


def test_a_ledger_is_started_again_by_its_loader_and_ends_with_it(cluster):
    def ledger():
        wait_for(lambda: not cluster.run("usage", check=False).returncode, "a complete report")
        [found] = (each for each in loader.family() if title(each) == "ringserve ledger")
        return found

    with closing(Scenario(cluster, cluster.plan(ring("east", "h1", 2)))) as run:
        loader = cluster.node("loader")
        for deaths in 0, 2:
            for seed in range(deaths):
                (victim := ledger()).kill()
                wait_for(lambda victim=victim: not alive(victim), "the ledger to end")
                assert run.ask(completion(seed=seed)).outcome == "complete"
            both = loader.process, ledger()
            loader.process.kill()
            wait_for(lambda both=both: not any(map(alive, both)), "both to end")
            cluster.restart(loader)
        ledger()
        run.assert_exact_usage(layers=2)


def test_status_names_a_paused_ledger_which_then_books_what_it_missed(cluster):
    with closing(Scenario(cluster, cluster.plan(ring("east", "h1", 2)))) as run:
        family = cluster.node("loader").family()
        [ledger] = (each for each in family if title(each) == "ringserve ledger")
        cluster.run("usage")
        ledger.suspend()
        assert run.ask(completion()).outcome == "complete"
        wait_for(lambda: "ledger_down" in cluster.problems(), "`status` to name the ledger")
        ledger.resume()
        wait_for(lambda: cluster.json("usage")["complete"], "a complete report")
        assert "ledger_down" not in cluster.problems()
        run.assert_exact_usage(layers=2)


def test_a_loader_whose_ledger_file_is_deleted_rebuilds_it_and_loses_no_row(cluster):
    with closing(Scenario(cluster, cluster.plan(ring("east", "h1", 2)))) as run:
        loader = cluster.node("loader")
        assert run.ask(completion()).outcome == "complete"
        cluster.run("usage")
        with cluster.paused(loader):
            for path in loader.state_dir.glob("usage.sqlite*"):
                path.unlink()
        log = loader.state_dir / "node.log"
        wait_for(lambda: "was deleted or replaced" in log.read_text(), "the loader to notice")
        assert not run.crashes()
        wait_for(lambda: not cluster.run("usage", check=False).returncode, "a report")
        assert "halted" not in cluster.problems()
        run.assert_exact_usage(layers=2)


@pytest.mark.parametrize("iterations", range(1, 7))
def test_a_turn_that_ends_as_the_ledger_shows_life_ends_no_process(monkeypatch, iterations):
    async def end_a_turn():
        word = Word(True, False, 0, 0, 0, False, Journaled({}))
        view = LoaderView(word, lambda _: asyncio.get_running_loop().call_soon(view.hear, word))
        async with asyncio.TaskGroup() as tasks:
            spell = process._Spell(SimpleNamespace(db=None, history=None), view, tasks)
            for _ in range(iterations):
                await asyncio.sleep(0)
            await spell.end()
        return spell._running.cancelled()

    monkeypatch.setattr(service, "TICK_S", 0)
    monkeypatch.setattr(service.LedgerService, "_keep_booking", lambda _: asyncio.Event().wait())
    assert asyncio.run(end_a_turn())
