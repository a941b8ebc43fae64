"""Ctrl-C while a command's modules are still being imported."""

import json
import subprocess
import sys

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
