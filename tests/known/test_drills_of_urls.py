"""`drill` takes any plan that `load` takes."""

import tomllib
from types import SimpleNamespace

from ringserve.proof import drill
from ringserve.proof.plans import ring, write_plan
from ringserve.weights.pinning import read_plan
from tests.known.marks import given, known
from tests.weights.conftest import no_cloud  # noqa: F401
from tests.weights.sources import Web


@known("the URL is made a path, which drops a slash")
def test_a_drill_loads_its_plan_s_url(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(
        drill, "Trial", lambda _, plan, *options, **more: SimpleNamespace(plan=plan)
    )
    with Web(cluster.model(layers=3)) as web:
        path = write_plan(tmp_path / "p.toml", "m", web.url, [ring("r", "a", 3)], {}).path
        plan, pin = read_plan(path)
        given(plan.model.startswith("http://"))
        first = drill.Drill(cluster, plan, pin, 0, []).trial.plan
    assert tomllib.loads(first.path.read_text())["model"] == plan.model
