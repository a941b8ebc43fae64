"""Cores do no I/O, and agents and stages hold no HTTP or SQL."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

import ringserve

SOURCE = Path(ringserve.__file__).parent
SHELLS = {
    "agent": "children data_plane keeping pool sender_process shell stages verify",
    "api": "",
    "gateway": "parse_pool metrics reply shell site tenants",
    "head": "",
    "health": "",
    "keeper": "handover messages process",
    "loader": "key_store keys reserve shell store witness",
    "mirror": "image sender shell",
    "protocol": "handshake link lobby trust",
    "stage": "arena flags linux loading process",
}
"""Every other module of these packages is part of a core."""
IO = {
    *("asyncio", "select", "selectors", "socket", "ssl", "subprocess", "threading", "uvloop"),
    *("concurrent", "fcntl", "io", "logging", "mmap", "os", "pathlib", "shutil", "sqlite3"),
    *("datetime", "secrets", "time", "uuid", "ringserve.clock", "ringserve.files", "ringserve.sql"),
    *("ringserve.key_keeper", "ringserve.key_log", "ringserve.web"),
    *(f"ringserve.{package}.{name}" for package in SHELLS for name in SHELLS[package].split()),
}
SHAPES = {"ringserve.protocol.handshake.Hello"}
"""Plain messages that live beside I/O."""
CORES = [
    path
    for package, shells in SHELLS.items()
    for path in sorted((SOURCE / package).glob("*.py"))
    if path.stem not in shells.split()
] + [SOURCE / name for name in ("answer.py", "rows.py", "usage/accounting.py")]


def imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def within(names, packages):
    return [name for name in names if any(f"{name}.".startswith(f"{p}.") for p in packages)]


@pytest.mark.parametrize("path", CORES, ids=lambda path: f"{path.parent.name}/{path.name}")
def test_a_core_imports_no_io_and_no_clock(path):
    assert within(set(imports(path)) - SHAPES, IO) == []


def test_an_agent_and_the_stages_that_it_forks_hold_no_http_or_sql():
    program = (
        "import sys, ringserve.cli.agent, ringserve.backends.registry as registry; "
        "registry.preload(); print(*sys.modules)"
    )
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "ringserve.stage.process" in loaded
    banned = (
        "http",
        "httptools",
        "httpx",
        "prometheus_client",
        "sqlite3",
        "psycopg",
        "ringserve.web",
    )
    assert within(loaded, (*banned, "ringserve.api", "ringserve.gateway", "ringserve.sql")) == []


def test_no_statement_needs_a_newer_sqlite_than_rhel_9_has():
    strings = (
        node.value
        for path in (*SOURCE.glob("loader/*.py"), *SOURCE.glob("usage/*.py"))
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Constant) and isinstance(node.value, str)
    )
    assert [text for text in strings if "RETURNING" in text] == []


def test_only_a_function_that_has_met_old_data_imports_its_reader():
    """No module imports `migrate` as it loads. `tests/migrate` shows that new data never does."""
    for path in set(SOURCE.rglob("*.py")) - set((SOURCE / "migrate").rglob("*.py")):
        statements = ast.parse(path.read_text()).body
        at_load = [node for node in statements if isinstance(node, ast.Import | ast.ImportFrom)]
        assert [text for text in map(ast.unparse, at_load) if "migrate" in text] == [], path
