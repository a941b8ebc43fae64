"""Work on large requests is shared between tenants."""

import asyncio

from ringserve.api.errors import ApiError
from ringserve.gateway.parse_pool import ParsePool


def test_tenants_take_turns_and_dropped_jobs_never_run():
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
