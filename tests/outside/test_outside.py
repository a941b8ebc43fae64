"""One short run of the outside check, on a fresh seed. README.md has the longer ones."""

import ast
import json
import os
import random
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SECONDS = 45
FAULTS_FOR_S = 40
NODES = 7


def free_ports():
    """The first of some in a row, below those that the kernel gives to outgoing connections."""
    while True:
        first = random.randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + NODES):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


def test_it_imports_nothing_from_ringserve():
    nodes = [node for path in HERE.glob("*.py") for node in ast.walk(ast.parse(path.read_text()))]
    names = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
    names += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    assert [name for name in names if name.startswith(("ringserve", "tests"))] == []


@pytest.mark.slow
def test_the_promises_hold_through_random_faults_and_changes(tmp_path):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    environment.pop("RINGSERVE_CLUSTER", None)
    folder = tmp_path / "run"
    seed = random.randrange(10**6)
    arguments = [folder, seed, free_ports(), SECONDS, FAULTS_FOR_S, 8]
    argv = [HERE / "local.sh", *map(str, arguments)]
    subprocess.run(argv, env=environment, check=True, start_new_session=True)
    argv = [sys.executable, HERE / "judge.py", folder]
    verdict = subprocess.run(argv, capture_output=True, text=True)
    assert verdict.returncode == 0, f"seed {seed}\n{verdict.stdout}{verdict.stderr}"
    counts = json.loads(verdict.stdout.partition(" requests ")[2].splitlines()[0])
    # Faults and unloads may cost answers, but a cluster that mostly refuses has proved nothing.
    ended = sum(count for how, count in counts.items() if how.startswith("ended "))
    assert counts["complete answers"] > ended / 4, verdict.stdout
    assert counts["bills that were checked"] > 0
    assert counts["requests whose rows were checked"] > 0
