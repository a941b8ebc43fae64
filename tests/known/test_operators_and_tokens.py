"""Gaps in what operators can do, and in what a credential cannot."""

import asyncio
import json
from contextlib import suppress
from types import SimpleNamespace

from ringserve.client.control import Control
from ringserve.client.https import ControlError
from ringserve.loader.monitor.api import TOKENS_FILE
from ringserve.migrate import history, tables
from ringserve.migrate.check import Check, Progress
from ringserve.migrate.keys import Awaited
from ringserve.migrate.node import OldMark, Shown
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.cluster import Cluster, Settings
from tests.known.marks import given, known
from tests.loader.world import World
from tests.migrate import folders
from tests.postgres import postgres  # noqa: F401
from tests.weights.standbys import model_of_the_standby, needs_root

EAST = ring("east", "h1", 12)


@known("the marks of 0.10.0 are taken with no signature")
def test_one_node_s_forged_old_mark_does_not_halt_a_converted_store(tmp_path):
    folders.unpack("0.10.0", tmp_path)
    with tables.opened(tmp_path / "cluster" / "loader-loader") as old:
        past = history.read(old)
    past.origin, world = "same", World()
    keys = SimpleNamespace(present=lambda: None)
    check = Check(Progress(past, Awaited(0)), world.core, keys, None)
    link = SimpleNamespace(peer=SimpleNamespace(role="agent", name="h1"), has_ended=True)
    asyncio.run(check._converse(link, Shown([OldMark(2**60, 1)], has_keys=False)))
    assert not world.core.state.halted


@needs_root
@known("only a node that can reach a standby loader gets weights from it")
def test_a_standby_s_model_is_loaded_though_nodes_reach_only_the_leader(cluster, postgres):  # noqa: F811
    model, leader = model_of_the_standby(cluster, postgres)
    Settings(Cluster(cluster.folder).id, (leader.address,)).write(cluster.folder)
    done = cluster.run("load", cluster.plan(EAST, model=model), check=False)
    given(not done.returncode or "neither the leading loader nor a host has it" in done.stderr)
    assert not done.returncode


@known("a token names no sources or hosts")
def test_a_release_token_loads_no_folder_of_another_model(cluster):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h2")
    cluster.load(cluster.plan(ring("west", "h2", 12), name="other", model=cluster.model(2)))
    token = "0123456789abcdef"
    grant = f'trainer = {{ token = "{token}", may = "release", model = "m" }}'
    (cluster.folder / TOKENS_FILE).write_text(grant)
    nodes = json.loads((cluster.folder / "nodes.json").read_text())["nodes"]
    trainer = Control([node["monitor"] for node in nodes if "monitor" in node], token)

    def is_open():
        with suppress(ControlError):
            return trainer.status()

    wait_for(is_open, "the token")
    with suppress(ControlError):
        trainer.load(str(cluster.model(2)))
    assert len(trainer.history().loads) == 2
