"""One small cluster for each module of real-process tests."""

import httpx
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring


@pytest.fixture(scope="module")
def served(module_cluster):
    module_cluster.up(module_cluster.plan(ring("east", "h1 h2", 12)))
    return module_cluster


@pytest.fixture
def start(served, tmp_path):
    """Starts one more gateway, and returns it with its URL once it is healthy."""
    processes = []

    def start(*options, verify=True, prefix=()):
        path, name = tmp_path / "gateway.log", f"g-{tmp_path.name[-20:]}"
        argv = served.argv("gateway", "--name", name, "--listen", "127.0.0.1:0", *options)
        with path.open("wb") as log:
            processes.append(served.spawn([*prefix, *argv], log))
        wait_for(lambda: "listening on" in path.read_text(), "the gateway to listen")
        url = path.read_text().split("listening on ")[1].split('"')[0]
        wait_for(lambda: httpx.get(f"{url}/health", verify=verify).is_success, "its health")
        return processes[-1], url

    yield start
    for process in processes:
        process.terminate()
        process.wait(HANG_S)
    assert not processes or "Traceback" not in (tmp_path / "gateway.log").read_text()
