"""A head uses only blocks that every stage has memory for, and drops no answer for room."""

from msgspec.structs import replace

from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Heartbeat
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape


class Ring(Pipeline):
    """A cache of 1,000 blocks, with the test as its devices."""

    def __init__(self):
        self.quota, self.follows = 1000, True
        super().__init__(depth=2, checks=True, cache_rows=16_000)
        self.cache = self.head.work.cache
        returned = self.head.heartbeat_returned

        def with_size(heartbeat: Heartbeat, now, stamps):
            if size := self.head.cache_size(now):
                quota = 4 + self.quota
                size = replace(size, followed=self.follows, quota=quota, most_quota=1004)
            returned(replace(heartbeat, size=size), now, stamps)

        self.head.heartbeat_returned = with_size


def test_a_lower_quota_takes_the_longest_idle_blocks():
    ring = Ring()
    older = ring.ask(4000, 1)
    ring.run_dry()
    newer = ring.ask(4000, 1)
    ring.run_dry()
    ring.quota = 252
    ring.run(1)
    assert ring.cache.pool.size == 252
    ring.quota = 1000
    ring.run(1)
    again = [ring.ask(each.prompt, 1) for each in (older, newer)]
    ring.run_dry()
    assert again[0].cached < 64 < 3900 < again[1].cached
    assert ring.cache.size == 1000


def test_running_answers_keep_their_room_under_any_quota():
    ring = Ring()
    answers = [ring.ask(1000, 200) for _ in range(4)]
    ring.run(1)
    assert all(each.tokens for each in answers)
    ring.quota = 280
    ring.run(1)
    assert ring.cache.pool.size >= 300
    ring.quota = 0
    ring.run_dry()
    assert all(each.good for each in answers)
    ring.run(1)
    assert ring.cache.pool.size == 0


def test_new_blocks_are_used_only_once_every_stage_has_them():
    ring = Ring()
    ring.quota = 10
    ring.run(1)
    ring.quota, ring.follows = 1000, False
    request = ring.ask(1000, 1)
    ring.run(2)
    assert not request.tokens
    ring.follows = True
    ring.run(2)
    assert request.finished


def test_after_a_loss_no_row_goes_until_the_stages_have_the_caches_blocks():
    ring = Ring()
    request = ring.ask(100, 200)
    ring.run(1)
    ring.follows = False
    ring.break_link()
    made = len(request.tokens)
    ring.run(2)
    assert len(request.tokens) == made
    ring.follows = True
    ring.run_dry()
    assert request.finished


def test_answers_that_fill_the_shared_room_do_not_starve_the_other_generation():
    """The weights leave 40,000 rows, and the first generation's answers take minutes."""
    ring = ModelRing(Shape((8, 8), 1, batch_ms=10, device_gb=47.72, limits=Limits(queue_s=60)))
    ring.run(2)
    ring.load(2)
    ring.run(3)
    answers = [ring.ask(9000, 800) for _ in range(4)]
    ring.run(15)
    assert all(each.count for each in answers)
    other = ring.ask(15_000, 5, generation=2)
    ring.run(15)
    assert other.count == 5
    ring.run(200)
    assert [each.count for each in answers] == [800] * 4


def test_a_tenant_that_fills_one_generations_cache_leaves_a_share_to_one_in_the_other():
    """The weights leave 40,000 rows, and the flood's answers take over a minute."""
    ring = ModelRing(Shape((8, 8), 1, batch_ms=5, device_gb=47.72, check_order=False))
    ring.run(2)
    ring.load(2)
    ring.run(3)
    light = []
    for second in range(30):
        for _ in range(2):
            ring.ask(2000, 1000, tenant="flood")
        if second > 10 and not second % 3:
            light.append(ring.ask(5000, 60, tenant="light", generation=2))
        ring.run(1)
    ring.run(10)
    assert all(each.good for each in light)
