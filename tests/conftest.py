"""Fixtures for every test that runs real processes."""

import signal

import pytest

from ringserve.proof.local import LocalCluster

_running = []
# A shell's background job ignores SIGINT, and so would every command that a test interrupts.
signal.signal(signal.SIGINT, signal.default_int_handler)


def _throw_away_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("c"))
    _running.append(cluster)
    yield cluster
    _running.remove(cluster)
    leaked = cluster.down()
    assert not leaked, f"processes outlived their cluster: {leaked}\n{cluster.logs()}"


@pytest.fixture
def cluster(tmp_path_factory):
    """A cluster that is not yet up."""
    yield from _throw_away_cluster(tmp_path_factory)


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    """The same, for a module's own fixture to bring up once for all its tests."""
    yield from _throw_away_cluster(tmp_path_factory)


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
