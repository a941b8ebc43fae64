"""The manual's commands and tables are true."""

import re
import shlex
import shutil
from pathlib import Path

import msgspec

from ringserve.cli import COMMANDS
from ringserve.proof.plans import ring
from ringserve.protocol.plan.parse import parse_plan, parse_toml
from ringserve.protocol.plan.schema import Limits, Reload
from tests.cli.clients import placed

ROOT = Path(__file__).parents[2]


def page(name):
    return (ROOT / "docs" / name).read_text()


def blocks(name, language):
    return re.findall(rf"```{language}\n(.*?)```", page(name), re.DOTALL)


def run_commands(cluster, name):
    lines = [line for block in blocks(name, "sh") for line in block.splitlines()]
    commands = [shlex.split(line.partition(" > ")[0], comments=True) for line in lines]
    return [cluster.run(*words[1:]).stdout for words in commands if words]


def test_the_runbook_works_from_top_to_bottom(cluster):
    east = msgspec.structs.replace(ring("east", "h1 h2", 12), standby=("h7",))
    west = ring("west", "h3", 12)
    v8 = cluster.model(seed=8)
    home = cluster.family.home
    shutil.copy(cluster.plan(east, model=v8).path, home / "v8.toml")
    shutil.copy(cluster.plan(east, model=cluster.model(seed=9)).path, home / "v9.toml")
    (home / "v9.json").write_text(cluster.run("plan", "manifest", home / "v9.toml").stdout)
    shutil.copy(cluster.plan(east, west, model=v8).path, home / "more.toml")
    cluster.up(cluster.plan(east), "--spare-hosts", "h3")
    run_commands(cluster, "guides/runbook.md")
    assert [load["state"] for load in cluster.json("history")["loads"]] == ["retired"] * 6
    assert placed(cluster) == []


def test_the_plans_page_has_working_examples_and_every_default(cluster):
    shutil.copytree(ROOT / "examples", cluster.family.home, dirs_exist_ok=True)
    (expanded,) = run_commands(cluster, "reference/plans.md")
    for text in (expanded, *blocks("reference/plans.md", "toml")):
        assert parse_plan(parse_toml(text)).rings[0].stages[-1].last_layer == 95
    for key, default in (msgspec.to_builtins(Reload()) | msgspec.to_builtins(Limits())).items():
        shown = "none" if default is None else f'`"{default}"`'
        shown = f"{default:,}" if isinstance(default, int | float) else shown
        assert f"| `{key}` | {shown} |" in page("reference/plans.md")


def test_every_command_is_listed_and_has_help(cluster):
    for name in COMMANDS:
        assert f"`{name}" in page("reference/commands.md")
        assert cluster.run(name, "--help").stdout.startswith(f"usage: ringserve {name}")
