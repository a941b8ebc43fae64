"""Ctrl-C may come just as a command begins to wait."""

import asyncio
from types import SimpleNamespace

import pytest

from ringserve.cli.client import Client


def test_a_call_that_ctrl_c_cancels_before_asyncio_counts_it_is_an_interrupt():
    async def ask(*_):
        raise asyncio.CancelledError

    with pytest.raises((KeyboardInterrupt, asyncio.CancelledError)) as raised:
        Client.call(SimpleNamespace(ask=ask), None, None)
    assert raised.type is KeyboardInterrupt
