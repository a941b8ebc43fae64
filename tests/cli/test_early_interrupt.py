"""Ctrl-C while a command's modules are still being imported, or just as it begins to wait."""

import asyncio
import json
import subprocess
import sys
from types import SimpleNamespace

import pytest

from ringserve.cli.client import Client

INTERRUPTED = """
import signal, sys
from ringserve.cli import main

def interrupt(event, arguments):
    if event == "import" and arguments[0] == "ringserve.cli.client":
        signal.raise_signal(signal.SIGINT)

sys.addaudithook(interrupt)
main()
"""


def test_it_exits_with_130_and_one_json_object():
    argv = [sys.executable, "-c", INTERRUPTED, "history", "--json"]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stderr) == (130, "")
    assert "interrupted" in json.loads(done.stdout)["error"]


def test_a_call_that_ctrl_c_cancels_before_asyncio_counts_it_is_an_interrupt():
    async def ask(*_):
        raise asyncio.CancelledError

    with pytest.raises((KeyboardInterrupt, asyncio.CancelledError)) as raised:
        Client.call(SimpleNamespace(ask=ask), None, None)
    assert raised.type is KeyboardInterrupt
