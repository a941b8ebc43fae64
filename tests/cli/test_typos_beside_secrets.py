"""A typo gets an error that names its place, and quotes no secret."""

import pytest

URL = "https://me:zebra@127.0.0.1:1/v1"
RINGS = '[[rings]]\nname = "east"\nstages = [{ host = "h1", layers = "0-11" }]\n'


@pytest.mark.parametrize(
    ("text", "place"),
    [
        (f'model = "{URL}\n{RINGS}', "line 2"),
        (f"model = https://127.0.0.1:1/v1?signature=zebra\n{RINGS}", "line 2"),
        (f'model = "m"\nrings = "{URL}"', "rings: expected a list"),
    ],
    ids=["no closing quote", "no quotes", "another setting"],
)
def test_in_a_plan(cluster, tmp_path, text, place):
    (path := tmp_path / "plan.toml").write_text(f'name = "m"\n{text}')
    done = cluster.run("up", path, "--port", 0, check=False)
    assert place in done.stderr and "zebra" not in done.stdout + done.stderr


@pytest.mark.parametrize(
    ("store", "advice"),
    [
        ("host=127.0.0.1 port=1 sslmode=require,password=zebra", "inside another setting"),
        ("host=127.0.0.1 port=1 user=me;Password=zebra", "inside another setting"),
        ("postgresql://127.0.0.1:1/db&password=zebra", "inside another setting"),
        ("@postgresql://me:zebra@127.0.0.1:1/db", "only before a file's name"),
    ],
)
@pytest.mark.parametrize("by_option", [True, False])
def test_in_the_store(cluster, monkeypatch, store, advice, by_option):
    if not by_option:
        monkeypatch.setenv("RINGSERVE_STORE", store)
    done = cluster.run("init", *["--store", store] * by_option, check=False)
    assert advice in done.stderr and "zebra" not in done.stdout + done.stderr
