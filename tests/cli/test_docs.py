"""The manual's commands and tables are true."""

import re
import shlex
import shutil
import sys
from pathlib import Path

import msgspec

from ringserve.cli import COMMANDS
from ringserve.proof.local import HANG_S, wait_for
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


def test_the_tutorial_prints_what_it_shows(cluster):
    def shell(script):
        setup = f'PATH={shlex.quote(str(Path(sys.executable).parent))}:"$PATH"\n'
        variables = f"RINGSERVE_CLUSTER={cluster.folder}", "no_proxy=127.0.0.1"
        return ["env", *variables, "sh", "-ec", setup + script]

    step = r"(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?"
    _install, *steps = re.findall(step, page("tutorial.md"))
    log = cluster.root / "step.txt"
    for script, shown in steps:
        log.unlink(missing_ok=True)
        with log.open("wb") as output:
            if script.startswith("ringserve up"):
                cluster.launcher = cluster.spawn(shell(f"exec {script.strip()} --port 0"), output)
                wait_for(lambda: "Live page" in log.read_text(), "`up`")
                wait_for((cluster.folder / "nodes.json").exists, "the list of nodes")
                cluster.adopt()
                (cluster.family.home / ".ringserve").symlink_to(cluster.folder)
            else:
                here = re.sub("http://127.0.0.1:8000", lambda _: cluster.gateways[0], script)
                assert cluster.spawn(shell(here), output).wait(HANG_S) == 0, log.read_text()
        if script.startswith("ringserve status"):
            continue  # A busy machine may add problems of its own.
        for part in re.split(r"\.\.\.|\n|/tmp/demo\S*|:8000", shown):
            assert part in log.read_text()
    assert "from h2 to" in cluster.run("history").stdout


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
