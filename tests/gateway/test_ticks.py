"""The gateway's shell adds no delay to the bounds that `test_early_replay.py` holds its core to."""

from unittest.mock import MagicMock, patch

import pytest

from ringserve.gateway.shell import Shell


def test_the_shell_ticks_four_times_a_second_and_acts_on_each_tick_before_it_sleeps():
    done, shell = [], MagicMock()
    shell._core.silences.notes = []
    shell._core.tick = lambda now: done.append("tick")
    shell._act = lambda: done.append("act")

    async def sleep(seconds):
        if len(done) >= 9:
            raise EOFError
        done.append(seconds)

    with patch("ringserve.gateway.shell.asyncio", sleep=sleep), pytest.raises(EOFError):
        Shell._keep_time(shell).send(None)
    assert done == [0.25, "tick", "act"] * 3
