"""The agent on systems that lack something."""

import asyncio
import gc
import multiprocessing
import os
import resource
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from ringserve.host.agent.children import Children
from ringserve.host.agent.verify import verify
from ringserve.host.stage.messages import Inspect
from ringserve.proof.plans import ring
from ringserve.protocol.control import Verify
from ringserve.system.errors import RingserveError
from tests.cli.clients import answered_by
from tests.loader.world import PIN, plan

LIKE_CONDA = """
import os, signal
for module, name in (os, "memfd_create"), (os, "pidfd_open"), (signal, "pidfd_send_signal"):
    vars(module).pop(name, None)
del os.closerange  # There it would take minutes.
open(__file__ + ".ran", "w").close()
"""


def test_a_python_built_for_old_systems_serves_and_reloads(cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LIKE_CONDA)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    two_hosts = cluster.plan(ring("east", "h1 h2", 12))
    cluster.up(two_hosts)
    assert (tmp_path / "sitecustomize.py.ran").exists()
    assert cluster.load(two_hosts, "--force").generation == answered_by(cluster) == 2
    assert {stage.generation for stage in cluster.stages()} == {2}


def test_up_names_the_cause_of_an_agents_crash(cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import os; os.ftruncate = lambda *_: 1 / 0")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with pytest.raises(RingserveError, match="exited with status 1: ZeroDivisionError"):
        cluster.up(cluster.plan(ring("east", "h1", 12)))


def test_a_host_with_no_room_for_shared_memory_fails_the_load_and_serves_on(cluster):
    two_hosts = cluster.plan(ring("east", "h1 h2", 12))
    cluster.up(two_hosts)
    agent, stages = cluster.node("h2").process, cluster.stages()
    limits = agent.rlimit(resource.RLIMIT_AS)
    agent.rlimit(resource.RLIMIT_AS, (agent.memory_info().vms + (256 << 20), limits[1]))
    error = cluster.load(two_hosts, "--force", check=False).error
    assert "on host h2" in error
    assert "Cannot allocate memory" in error
    assert answered_by(cluster) == 1
    assert set(stages) <= set(cluster.stages())
    agent.rlimit(resource.RLIMIT_AS, limits)
    assert cluster.load(two_hosts, "--force").generation == answered_by(cluster) == 3


@contextmanager
def room_for(files):
    """Let this process open only so many more."""
    gc.collect()  # Or a descriptor that an earlier test left could close, and make room.
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    probes = [os.open(os.devnull, os.O_RDONLY) for _ in range(files + 1)]
    for descriptor in probes:
        os.close(descriptor)
    resource.setrlimit(resource.RLIMIT_NOFILE, (probes[-1] if files else 0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def descriptors_kept_by_a_failed_start(files):
    gc.collect()  # Or what `room_for` collects could hide a leak.
    before = psutil.Process().num_fds()
    with pytest.raises(OSError, match="Too many open files"), room_for(files):
        Children(None, None).spawn(Inspect("", PIN, []), [0], print, print, print)
    return psutil.Process().num_fds() - before


@pytest.mark.parametrize("files", range(4))
def test_a_start_that_runs_out_of_descriptors_keeps_none(files):
    """In a new process, since earlier tests leave threads here that open files now and then."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        assert process.submit(descriptors_kept_by_a_failed_start, files).result() == 0


def test_a_check_of_weights_that_cannot_start_is_answered():
    host = Mock()
    host.name = "h1"

    async def ask():
        with room_for(0):
            return await verify(Verify(7, plan(), PIN), host, Children(None, None), AsyncMock())

    answer = asyncio.run(ask())
    assert (answer.question, "Too many open files" in answer.error) == (7, True)


def test_short_time_slices_are_inherited_and_leave_the_nice_value():
    program = (
        "import os; from ringserve.system.linux import take_short_time_slices as take; "
        "os.nice(3); take(); print(os.nice(0), flush=True); os.system('cat /proc/self/sched')"
    )
    printed = subprocess.check_output([sys.executable, "-c", program], text=True).splitlines()
    assert int(printed[0]) == min(os.nice(0) + 3, 19)
    slices = [int(line.split()[-1]) for line in printed if line.startswith("se.slice")]
    if not slices or tuple(map(int, os.uname().release.split(".")[:2])) < (6, 12):
        pytest.skip("this kernel has no time slices of a process's own")
    assert slices == [300_000]


def test_a_thread_that_runs_on_at_exit_can_still_follow_a_file(tmp_path):
    program = """
import atexit, pathlib, sys
atexit.register(lambda: print(writers.has_closed()))  # It runs after the finalizers.
from ringserve.system.linux import Writers
writers = Writers(path := pathlib.Path(sys.argv[1]))
path.write_text("new")
"""
    (path := tmp_path / "keys.toml").touch()
    ran = subprocess.run([sys.executable, "-c", program, path], capture_output=True, text=True)
    assert (ran.stdout, ran.stderr) == ("True\n", "")
