"""Work on large requests is shared between tenants."""

import asyncio
import threading
import weakref
from functools import partial

from ringserve.backends.prompts import SCHEMA_LIMITS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.parse_pool import ParsePool
from ringserve.system.confined import Postponed, postponable, run


def test_tenants_take_turns_and_dropped_jobs_never_run(monkeypatch):
    monkeypatch.setattr("time.thread_time", lambda: 0.0)  # All jobs cost the same.

    def refuse():
        raise ApiError("invalid_value", "no")

    async def main():
        pool, results = ParsePool(), asyncio.Queue()
        for name in ("a1", "a2", "a3", "a4", "b1", "b2"):
            pool.add(name[0], name, refuse if name == "a3" else name.upper, results.put_nowait)
        pool.drop("a", "a2")
        running = asyncio.create_task(pool.run())
        done = [str(await results.get()) for _ in range(5)]
        running.cancel()
        return done

    assert asyncio.run(main()) == ["A1", "B1", "no", "B2", "A4"]


def test_a_tenants_new_schemas_hold_up_neither_other_jobs_nor_other_tenants_schemas():
    release = threading.Event()

    def compiling(name):
        def work():
            run(SCHEMA_LIMITS, str.upper, f"{name} {id(release)}")
            return name if name == "b" or release.wait(60) else "timed out"

        return partial(postponable, work)

    async def main():
        pool, results = ParsePool(), asyncio.Queue()
        for name in ("a1", "a2", "a3", "a4", "a5", "b"):
            pool.add(name[0], name, compiling(name), results.put_nowait)
        pool.add("a", "plain", "plain".upper, results.put_nowait)
        running = asyncio.create_task(pool.run())
        first = {await results.get() for _ in range(2)}
        release.set()
        rest = {await results.get() for _ in range(5)}
        running.cancel()
        return first, rest

    assert asyncio.run(main()) == ({"b", "PLAIN"}, {"a1", "a2", "a3", "a4", "a5"})


def test_no_schema_is_compiled_for_an_owner_that_left_while_its_job_ran():
    async def main():
        pool, results, loop = ParsePool(), asyncio.Queue(), asyncio.get_running_loop()

        def compiling(name):
            if name == "left":
                loop.call_soon_threadsafe(pool.drop, "a", name)
            work = partial(run, SCHEMA_LIMITS, str.upper, f"{name} {id(pool)}")
            try:
                return postponable(work)
            except Postponed as postponed:
                postponed.rest = lambda: begun.append(name)
                raise

        for name in ("left", "stayed"):
            pool.add("a", name, partial(compiling, name), results.put_nowait)
        running = asyncio.create_task(pool.run())
        while "stayed" not in begun:
            await results.get()
        running.cancel()

    begun = []
    asyncio.run(main())
    assert begun == ["stayed"]


def test_a_refusal_that_follows_from_another_error_keeps_nothing_of_its_request():
    def refuse(request):
        try:
            raise ApiError("invalid_value", "no", param="messages")
        except ApiError:
            raise ApiError("invalid_value", "no", param="input") from None

    async def main():
        pool, results, request = ParsePool(), asyncio.Queue(), {"megabytes"}
        freed, loop = asyncio.Event(), asyncio.get_running_loop()
        weakref.finalize(request, loop.call_soon_threadsafe, freed.set)
        pool.add("a", 1, partial(refuse, request), results.put_nowait)
        del request
        running = asyncio.create_task(pool.run())
        refusal = await results.get()
        await asyncio.wait_for(freed.wait(), 30)
        running.cancel()
        return refusal

    assert asyncio.run(main()).param == "input"


def test_a_bug_in_reading_one_request_fails_only_that_request(caplog):
    async def main():
        pool, results = ParsePool(), asyncio.Queue()
        pool.add("a", 1, [].pop, results.put_nowait)
        running, result = asyncio.create_task(pool.run()), asyncio.create_task(results.get())
        await asyncio.wait([running, result], return_when="FIRST_COMPLETED")
        assert running.cancel()
        return result.result()

    assert asyncio.run(main()).status == 500
    assert "IndexError" in caplog.text
