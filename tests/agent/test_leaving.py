"""What an agent does when it is told to stop, or has lost its name."""

import asyncio
import signal
from types import SimpleNamespace

from ringserve.host.agent import instructions as do
from ringserve.host.agent.shell import Shell
from ringserve.proof.local import wait_for
from ringserve.proof.processes import alive, send_signal
from ringserve.protocol.control import Verified
from tests.faults.conftest import start  # noqa: F401
from tests.faults.scenario import BRISK, EAST, completion
from tests.safeguards import rig


def test_an_agent_that_has_lost_its_name_stops_its_stages_until_it_has_that_again():
    agent = rig.Follower()
    agent.call("name_taken")
    assert agent.take(do.KillStage) and not agent.core.members
    agent.call("stage_exited", rig.RING, agent.index)
    agent.tick()
    assert not agent.take(do.StartStage)
    agent.assign(rig.RING)
    assert agent.take(do.StartStage) and agent.core.members


def test_an_agent_that_waits_for_its_name_at_its_start_leaves_its_orphans_alone():
    agent = rig.AgentCore("h2", 1, rig.assignment("h1 h2 h3", rig.RING))
    agent.name_taken(0)
    assert not agent.out


def test_a_machine_that_wakes_to_find_its_name_taken_stops_its_stages(cluster, start):  # noqa: F811
    run = start(cluster.plan(EAST, stand_in=BRISK))
    old = cluster.node("h2")
    pids = {stage.pid for stage in run.stages(host="h2")}
    stages = [each for each in old.family() if each.pid in pids]
    send_signal([old.process], signal.SIGSTOP)
    argv = [*cluster.argv("agent"), "--name", "h2", "--listen", "127.0.0.1:0"]
    with (cluster.root / "new.log").open("ab") as log:
        new = cluster.spawn([*argv, "--state-dir", cluster.root / "new"], log)
    wait_for((cluster.root / "new" / "assignment.json").exists, "the new machine to join")
    send_signal([old.process], signal.SIGCONT)
    wait_for(lambda: not any(map(alive, stages)), "the old machine's stages to stop")
    wait_for(lambda: run.ask(completion()).outcome == "complete", "the new machine to serve")
    assert stages and alive(old.process)
    new.terminate()
    new.wait()


def test_an_agent_that_stops_does_not_blame_the_weights_for_the_check_that_it_killed():
    async def killed(question):
        return Verified(1, "the process that checked the weights died")

    async def time_links(hosts):
        return {}

    def answers(stopping):
        sent = []
        stages, links = SimpleNamespace(stopping=stopping), SimpleNamespace(time_links=time_links)
        shell = SimpleNamespace(_verify=killed, stages=stages, data_plane=links)
        shell._core = SimpleNamespace(rings={})
        question = SimpleNamespace(dial={})
        asyncio.run(Shell._answer(shell, question, SimpleNamespace(send=sent.append)))
        return sent

    assert answers(stopping=False) and not answers(stopping=True)
