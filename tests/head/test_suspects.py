"""The head finds the one request among many that crashes a stage."""

import numpy as np
import pytest

from ringserve.backends.answer import Finish
from ringserve.head.suspects import FORGIVEN_S, MOST_EXCUSED, STRIKES
from ringserve.protocol.ring import Alarm
from tests.head.ring import RING, Pipeline
from tests.known.marks import known


class Crashing(Pipeline):
    """Its first stage crashes in each step that has a row for which `is_fatal` holds."""

    def __init__(self, is_fatal):
        self.is_fatal, self.crashes, self.failed = is_fatal, 0, set()
        super().__init__(3, checks=True)

    def _arrive(self, index, step):
        numbers, tables = [], []
        for batch, table, *_ in () if index else step.batches:
            numbers.append(batch.number)
            tables.append(table)
            if not batch.follows:
                if not batch.probe and self.is_fatal(np.concatenate(tables)):
                    self.crashes += 1
                    self.break_link()
                    self.head.alarm(Alarm(RING, batch.epoch, (batch.lane, numbers)), self.now)
                    return
                numbers, tables = [], []
        super()._arrive(index, step)

    def _deliver(self, message):
        tokens = getattr(message, "tokens", ())
        self.failed |= {each[0] for each in tokens if each[-1] == Finish.FAILED}
        super()._deliver(message)


@pytest.mark.parametrize("streams", [1, 50])
def test_only_the_stream_that_crashes_a_stage_ends(streams):
    def is_fatal(table):
        return ((table["seed"] == 1) & (table["position"] == 40)).any()

    ring = Crashing(is_fatal)
    requests = [ring.ask(10, 60, options={"seed": seed}) for seed in range(streams, 0, -1)]
    ring.run_dry(60)
    assert ring.failed == {requests[-1].session}
    assert all(len(each.tokens) == 60 for each in requests[:-1])
    assert STRIKES <= ring.crashes <= STRIKES + 2


def test_crashes_that_are_far_apart_end_no_request():
    due = []
    ring = Crashing(lambda table: due and due.pop())
    request = ring.ask(10, 1_000_000)
    for _ in range(STRIKES):
        due.append(True)
        ring.run(1)
        ring.head.tick(0, ring.now + FORGIVEN_S)
    assert ring.crashes == STRIKES and not request.finished


def test_a_repeat_of_a_fatal_prompt_ends_with_no_crash_for_its_own_tenant_only():
    ring = Crashing(lambda table: (table["token"] == 666).any())
    for seed in range(3):
        request = ring.ask([1, 666, 2], 5, options={"seed": seed})
        ring.run(3)
        assert request.session in ring.failed and ring.crashes == STRIKES
    ring.is_fatal = lambda table: False
    others = [ring.ask([1, 666, 2], 5, tenant="u"), ring.ask([1, 666, 3], 5)]
    ring.run_dry()
    assert all(len(each.tokens) == 5 for each in others)


def repeats(ring):
    return ring.head.report(True, ring.now).repeated_crashes


def with_fatal_prompts_among_sound_ones(count):
    ring = Crashing(lambda table: (table["token"] == 666).any())
    for number in range(count):
        ring.ask([number, 666], 5), ring.run(3), ring.ask(3, 2), ring.run_dry()
    return ring


def test_the_loader_hears_of_crashes_that_come_again_on_the_same_rows():
    assert repeats(with_fatal_prompts_among_sound_ones(MOST_EXCUSED)) == MOST_EXCUSED * (
        STRIKES - 1
    )


@known("the head cannot tell many fatal prompts from a bad host")
def test_any_number_of_fatal_prompts_gets_no_host_replaced():
    count = 2 * MOST_EXCUSED
    assert repeats(with_fatal_prompts_among_sound_ones(count)) == count * (STRIKES - 1)


def test_a_host_that_crashes_only_on_long_prompts_is_not_excused_for_ever():
    ring = Crashing(lambda table: (table["position"] > 20).any())
    for number in range(2 * MOST_EXCUSED):
        ring.ask([number] * 30, 5), ring.run(3), ring.ask(3, 2), ring.run_dry()
    assert repeats(ring) == MOST_EXCUSED * (STRIKES - 1)


def test_crashes_on_ever_other_rows_are_left_to_count_against_their_host():
    due = []
    ring = Crashing(lambda table: due and due.pop())
    ring.ask(10, 1_000_000)
    for _ in range(STRIKES):
        ring.run(2), due.append(True)
    ring.run(2)
    assert ring.crashes == STRIKES and not repeats(ring)


def test_a_host_that_crashes_on_every_request_is_not_excused_for_ever():
    ring = Crashing(lambda table: True)
    for _ in range(2 * MOST_EXCUSED):
        ring.ask(3, 2), ring.run_dry()
    assert repeats(ring) == MOST_EXCUSED * (STRIKES - 1)
