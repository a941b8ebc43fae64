"""`bench control` takes a real loader through all its phases."""

from contextlib import ExitStack

from ringserve.cli.local.ports import reserve
from ringserve.proof.bench.control import run


def test_light_nodes_are_loaded_and_every_request_of_theirs_is_booked(cluster, monkeypatch):
    monkeypatch.setattr(run, "PAUSE_S", 0.1)
    monkeypatch.setattr(run, "LIMIT_S", 45)  # A drain that no head reports would last a minute.
    settings = run.Settings(
        total_stages=24, stages_per_host=4, gateways=2, requests_per_s=20, window=0.3, load_s=0,
        strategy="swap", rings_at_a_time=1, processes=1, store="",
    )  # fmt: skip
    with ExitStack() as stack, reserve(0) as port:
        measured = run.ControlRun(cluster, settings, stack)
        measured.measure([f"127.0.0.1:{port.getsockname()[1]}"])
    assert measured.figures["new_leader"]["joins"] >= 8
    assert measured.figures["usage"]["requests"] > 20 * run.REQUEST_S
