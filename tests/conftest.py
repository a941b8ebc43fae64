"""Fixtures for every test that runs real processes, and the rule for which tests are slow."""

import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from ringserve.loader.journal import head_memo
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.clusters import RecoverableCluster

SLOW_FIXTURES = (
    "machines",
    "start",
    "cluster",
    "bench",
    "package_copy",
    "module_cluster",
    "engine",
    "postgres",
    "browser",
)
"""A test that uses one of these is slow. Those whose tests take longest come first.

The few tests that run a cluster or a long search with no fixture are marked `slow` by hand.
"""
_running = []
# A shell's background job ignores SIGINT, and so would every command that a test interrupts.
signal.signal(signal.SIGINT, signal.default_int_handler)
# Property tests are seeded and untimed. `--hypothesis-profile default` draws fresh examples.
settings.register_profile(
    "seeded",
    settings(),
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.load_profile("seeded")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Mark the slow tests before `-m` chooses, and put them first, so that none starts last."""
    ranks = {}
    for item in items:
        ranks[item] = [rank for rank, name in enumerate(SLOW_FIXTURES) if name in item.fixturenames]
        if ranks[item]:
            item.add_marker("slow")
    items.sort(key=lambda item: (not item.get_closest_marker("slow"), ranks[item][:1]))


def _throw_away_cluster(request, tmp_path_factory):
    cluster = RecoverableCluster(tmp_path_factory.mktemp("c"))
    failures = request.session.testsfailed
    _running.append(cluster)
    yield cluster
    _running.remove(cluster)
    leaked = cluster.down()
    with suppress(RingserveError):
        head_memo.path_of(cluster_id := Cluster(cluster.folder).id).unlink(missing_ok=True)
        for memo in Path("/dev/shm").glob(f"ringserve-memo-{cluster_id}-*"):
            memo.unlink()
    assert not leaked, f"processes outlived their cluster: {leaked}\n{cluster.logs()}"
    if request.session.testsfailed == failures:
        # Every node reserves room on its disk, so a whole run would leave tens of gigabytes.
        shutil.rmtree(cluster.root)
        cluster.root.mkdir()  # So that no later cluster gets the same path.


@pytest.fixture
def cluster(request, tmp_path_factory):
    """A cluster that is not yet up."""
    yield from _throw_away_cluster(request, tmp_path_factory)


@pytest.fixture(scope="module")
def module_cluster(request, tmp_path_factory):
    """The same, for a module's own fixture to bring up once for all its tests."""
    yield from _throw_away_cluster(request, tmp_path_factory)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        report.sections += [(f"logs in {each.root}", each.logs()) for each in _running]
    return report


def pytest_terminal_summary(terminalreporter):
    """Print the figures that tests measured against an aim. No test fails for missing one."""
    figures = sorted(
        f"{report.nodeid.rpartition('::')[2]}: {name} = {value}"
        for report in terminalreporter.stats.get("passed", [])
        for name, value in report.user_properties
    )
    if figures:
        terminalreporter.section("measured")
        terminalreporter.line("\n".join(figures))
