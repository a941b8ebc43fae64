"""A signed URL with a broken scheme is not quoted as a path."""

import pytest

from ringserve.protocol.plan.url import is_url

RINGS = '[[rings]]\nname = "east"\nstages = [{ host = "h1", layers = "0-11" }]\n'


@pytest.mark.parametrize("start", ["https//", "https:/", "//", ""])
def test_the_signature_is_not_printed(cluster, tmp_path, start):
    plan = tmp_path / "plan.toml"
    plan.write_text(f'name = "m"\nmodel = "{start}127.0.0.1/m?v=1&sig=zebra"\n{RINGS}')
    done = cluster.run("check", plan, check=False)
    assert "https://" in done.stderr and "zebra" not in done.stdout + done.stderr


@pytest.mark.parametrize("folder", ["/m?v=1", "./m?v=1", "../m?v=1", "~/m?v=1", "new?/lr=3"])
def test_a_folder_may_have_a_question_mark(folder):
    assert not is_url(folder)
