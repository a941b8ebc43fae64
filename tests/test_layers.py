"""Packages import in one direction, cores do no I/O, and agents and stages hold no HTTP or SQL.

Only an agent that is chosen as a copy holder loads SQLite, once it has been chosen.
"""

import ast
import graphlib
import subprocess
import sys
from pathlib import Path

import pytest

import ringserve

SOURCE = Path(ringserve.__file__).parent
LAYERS = (
    "system rows backends protocol log idempotency weights usage head host gateway "
    "client loader migrate deploy proof cli"
)
"""Each imports only from those before it."""
SHELLS = {
    "gateway": "parse_pool metrics reply shell site tenants",
    "gateway/api": "",
    "gateway/api/anthropic": "",
    "gateway/api/responses": "",
    "head": "",
    "head/schedule": "",
    "host/agent": "children data_plane keeping mail pool shell stages verify",
    "host/health": "",
    "host/keeper": "handover messages process",
    "host/memory": "tally",
    "host/mirror": "image sender shell",
    "host/stage": "arena flags loading process",
    "log": "checking copy holder lone messages postgres reader reserve restore second_look "
    "store writer",
    "log/etcd": "agreement client folders follower member peers requests store wal",
    "idempotency": "follower service table",
    "loader": "ledger_view probe shell",
    "loader/failover": "",
    "loader/journal": "backup commits handover head_memo replay stored survivor",
    "loader/rollout": "",
    "loader/status": "",
    "protocol": "cluster credentials handshake link lobby memo_file node redial state_file tcp "
    "tls_thread trust waiting_room",
    "weights": "arrival courier comparison deltas depot download fetch hub manifest messages peers "
    "pinning pipe process remote supply window",
}
"""Every other module of these packages is part of a core."""
IO = {
    *("asyncio", "select", "selectors", "socket", "ssl", "subprocess", "threading", "uvloop"),
    *("concurrent", "fcntl", "io", "logging", "mmap", "os", "pathlib", "shutil", "sqlite3"),
    *("datetime", "secrets", "time", "uuid", "ringserve.gateway.web"),
    *("ringserve.system.clock", "ringserve.system.files", "ringserve.system.sql"),
    *(f"ringserve/{at}/{name}".replace("/", ".") for at in SHELLS for name in SHELLS[at].split()),
}
SHAPES = {"ringserve.protocol.handshake.Hello"}
"""Plain messages that live beside I/O."""
CORES = [
    path
    for package, shells in SHELLS.items()
    for path in sorted((SOURCE / package).glob("*.py"))
    if path.stem not in shells.split()
] + [SOURCE / name for name in ("backends/answer.py", "rows.py", "usage/accounting.py")]


def imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def within(names, packages):
    return [name for name in names if any(f"{name}.".startswith(f"{p}.") for p in packages)]


def test_packages_import_only_from_those_below_them():
    layers = LAYERS.split()
    assert {path.stem for path in SOURCE.glob("[!_]*")} == {*layers, "examples", "py"}
    for index, layer in enumerate(layers):
        above = [f"ringserve.{name}" for name in layers[index + 1 :]]
        for path in (*SOURCE.glob(f"{layer}.py"), *SOURCE.glob(f"{layer}/**/*.py")):
            assert within(imports(path), above) == [], path


@pytest.mark.parametrize("path", CORES, ids=lambda path: f"{path.parent.name}/{path.name}")
def test_a_core_imports_no_io_and_no_clock(path):
    assert within(set(imports(path)) - SHAPES, IO) == []


def test_an_agent_and_the_stages_that_it_forks_hold_no_http_or_sql():
    program = (
        "import sys, ringserve.cli.agent, ringserve.backends.registry as registry; "
        "registry.preload(); print(*sys.modules)"
    )
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "ringserve.host.stage.process" in loaded
    banned = (
        "http",
        "httptools",
        "httpx",
        "prometheus_client",
        "sqlite3",
        "psycopg",
        "ringserve.gateway.web",
    )
    assert within(loaded, (*banned, "ringserve.gateway", "ringserve.system.sql")) == []


def test_what_a_gateway_needs_of_a_real_model_leaves_out_the_import_that_stops_its_streams():
    program = "import sys; sys.modules['ml_dtypes'] = None; import ringserve.backends.llama.backend"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_every_command_loads_with_no_extra_installed():
    extras = "psycopg google_crc32c huggingface_hub jinja2 ml_dtypes tokenizers opentelemetry torch"
    absent = dict.fromkeys([*extras.split(), "httpx", "openai", "pytest", "transformers"])
    commands = ", ".join(f"ringserve.cli.{path.stem}" for path in SOURCE.glob("cli/[!_]*.py"))
    program = f"import sys; sys.modules.update({absent}); import {commands}"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_no_statement_needs_a_newer_sqlite_than_rhel_9_has():
    strings = (
        node.value
        for path in (*SOURCE.glob("loader/**/*.py"), *SOURCE.glob("usage/*.py"))
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Constant) and isinstance(node.value, str)
    )
    assert [text for text in strings if "RETURNING" in text] == []


def test_only_the_start_of_each_kind_of_node_imports_migrate():
    found = {
        (str(path.relative_to(SOURCE)), name)
        for path in set(SOURCE.rglob("*.py")) - set((SOURCE / "migrate").rglob("*.py"))
        for name in within(imports(path), ["ringserve.migrate"])
    }
    assert found == {
        ("cli/loader.py", "ringserve.migrate.store.Upgrade"),
        ("cli/agent.py", "ringserve.migrate.node.upgrading"),
        ("cli/gateway.py", "ringserve.migrate.node.upgrading"),
    }


def test_tests_share_helper_modules_and_never_import_each_other():
    for path in Path(__file__).parent.rglob("*.py"):
        assert not [name for name in imports(path) if ".test_" in name], path


def test_the_head_has_no_cycle_of_imports_even_for_types():
    paths = {
        ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts): path
        for path in SOURCE.glob("head/**/*.py")
    }
    needs = {
        name: [other for other in paths if within(imports(path), [other])]
        for name, path in paths.items()
    }
    assert len(list(graphlib.TopologicalSorter(needs).static_order())) == len(paths)
