"""Bytes that were damaged on their way fail one command at most."""

import os

import pytest

from ringserve.backends.folder import CONFIG, INDEX
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.pinning import read_plan
from tests.backends.models import tiny_model
from tests.weights.sources import ACCESS_KEY, SECRET_KEY, Web, by_content


@pytest.mark.parametrize("name", [CONFIG, INDEX])
def test_a_config_or_index_that_arrived_damaged_is_fetched_again(tmp_path, monkeypatch, name):
    def problem_with(data):
        (folder / name).write_bytes(data)
        for path in folder.iterdir():
            os.utime(path, (10**9, 10**9))
        try:
            read_plan(plan.path)
        except PlanError as error:
            return str(error)
        return ""

    folder = tiny_model(tmp_path / "v1", seed=1, shards=3)
    url = f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1"
    plan = write_plan(tmp_path / "p.toml", "m", url, [ring("r", "a", 3)], {})
    sound = (folder / name).read_bytes()
    with Web(tmp_path) as web:
        web.etag = {path: by_content(path) for path in folder.iterdir()}.get
        monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
        assert name in problem_with(b"?" + sound[1:])
        assert problem_with(sound) == ""
