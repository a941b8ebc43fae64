"""A store's URL keeps its own settings, and shows nobody its password."""

import re
import socket
import traceback
from contextlib import closing
from urllib.parse import quote

import psutil
import pytest

from ringserve.cli.local.ports import reserve
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import title
from ringserve.system import sql
from ringserve.system.errors import RingserveError
from ringserve.system.sql import Database
from tests.cli.clients import answered_by
from tests.faults.scenario import in_background
from tests.postgres import postgres  # noqa: F401

PARTS = re.compile("zebra|quokka")
RESERVED = [*"@/:?#[]%&=, '\"\\\n\udcff", "%4", "%00", "@@", "@/", "/@", "?host=", "@[", "://"]
RESERVED += ["@quokka?sslmode=", "@quokka/db?application_name="]
FORMS = [
    "postgresql://ringserve:{password}@{server}/db",
    "postgres://ringserve:{password}@{server},{server}/db?sslmode=disable",
    "postgresql+psycopg://ringserve:{password}@{server}/db?sslmode=disable",
    "postgresql:/ringserve:{password}@{server}/db",
    "postgresql://ringserve:zebra/db",
    "postgresql://{server}?password={password}",
    "postgresql://{server}/db?password={password}",
    "host=127.0.0.1 port={port} password={password}",
    "host=127.0.0.1 port={port} password='{password}'",
    "host=ringserve:{password}@{server}",
]


def run(database, statement):
    with closing(database), database.transaction():
        return database.execute(statement)


@pytest.mark.parametrize("form", FORMS)
def test_no_error_holds_a_part_of_the_password(form, monkeypatch):
    def only_loopback(host, *arguments, **keywords):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", only_loopback)
    with reserve(0) as nothing_listens:
        port = nothing_listens.getsockname()[1]
        for character in RESERVED:
            password = f"zebra{character}quokka"
            url = form.format(password=password, server=f"127.0.0.1:{port}", port=port)
            with pytest.raises(RingserveError) as refusal:
                run(Database(url, "journal"), "SELECT 1")
            shown = "".join(traceback.format_exception(refusal.value))
            assert not PARTS.search(shown), f"with {character!r}"


@pytest.mark.parametrize(
    "words",
    [
        ["init", "--store", "{url}"],
        ["init", "--json", "--store={url}"],
        ["up", "--port", "0", "--store", "{url}"],
        ["up", "--port", "0", "{url}"],
        ["status", "--store", "{url}"],
        ["status", "--store={url}"],
        ["{url}"],
    ],
    ids=" ".join,
)
def test_no_command_repeats_the_password(cluster, words):
    url = "postgresql://ringserve:zebra@quokka@127.0.0.1:1/db"
    done = cluster.run(*(word.format(url=url) for word in words), check=False)
    assert done.returncode and done.stderr
    assert not PARTS.search(done.stdout + done.stderr)


def test_a_running_cluster_shows_the_password_nowhere(cluster, postgres):  # noqa: F811
    password = quote("zebra@/quokka", safe="")
    url = postgres.database().replace("ringserve@", f"ringserve:{password}@")
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--store", url)
    cluster.restart("loader")
    assert cluster.load(cluster.plan(ring("east", "h1", 12)), "--force").generation
    assert answered_by(cluster) > 1
    assert "--store" in title(psutil.Process(cluster.launcher.pid))
    assert not PARTS.search(" ".join(map(title, cluster.family.members(thorough=True))))
    assert not PARTS.search(cluster.logs(1000) + (cluster.folder / "nodes.json").read_text())
    for name in ("up.json", "store.url"):
        assert (cluster.folder / name).stat().st_mode & 0o077 == 0


def test_the_settings_of_a_url_hold(postgres):  # noqa: F811
    given = dict.fromkeys(sql.DEFAULTS, "30") | {"target_session_attrs": "primary"}
    query = "&".join(f"{name}={value}" for name, value in given.items())
    database = Database(f"{postgres.database()}?{query}&application_name=ours", "keys")
    with closing(database), database.transaction():
        used = database._connection.info.get_parameters()
    assert given.items() <= used.items()
    assert used["application_name"] == "ours keys"


def test_a_silent_server_holds_up_neither_a_primary_nor_one_that_is_promoted(postgres):  # noqa: F811
    url = postgres.database()
    name = url.rpartition("/")[2]
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = url.replace("@", f"@127.0.0.1:{silent.getsockname()[1]},") + "?connect_timeout=3600"
        assert run(Database(url, "journal"), "SELECT 1") == [(1,)]
        postgres.execute(f"ALTER DATABASE {name} SET default_transaction_read_only = on")
        sessions = f"SELECT sessions FROM pg_stat_database WHERE datname = '{name}'"
        [(before,)] = postgres.execute(sessions)
        dialled = in_background(run, Database(url, "journal"), "SELECT 1")
        wait_for(lambda: postgres.execute(sessions)[0][0] > before + 1, "a refusal")
        postgres.execute(f"ALTER DATABASE {name} RESET ALL")
        assert dialled.result() == [(1,)]
