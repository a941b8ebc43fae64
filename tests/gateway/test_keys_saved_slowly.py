"""A keys file that is written in place, a line at a time."""

import pytest

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.tenants import ApiKeys
from ringserve.system.files import SETTLED_LOOKS

LINES = [f't{number} = "k{number}"\n' for number in range(40)]
LONGER = [f"# Each line now has a comment.\n{line}" for line in LINES]
MOSTLY_NEW = [f'n{number} = "n{number}"\n' for number in range(30)] + LINES[30:]


@pytest.fixture
def path(tmp_path):
    (tmp_path / "keys.toml").write_text("".join(LINES))
    return tmp_path / "keys.toml"


@pytest.mark.parametrize(
    "lines", [LINES, LINES[1:], ['newcomer = "new"\n', *LINES], LONGER, MOSTLY_NEW]
)
@pytest.mark.parametrize("looks", [1, 2])
def test_a_key_that_the_writer_has_not_reached_stays_valid(path, lines, looks):
    keys = ApiKeys(path)
    with path.open("w", buffering=1) as file:
        for line in ["", *lines, *[""] * SETTLED_LOOKS]:
            file.write(line)
            for _ in range(looks):
                keys.refresh()
                assert keys.tenant(b"Bearer k39") == "t39"
    assert keys.status == ApiKeys(path).status


@pytest.mark.parametrize(("name", "left"), [("next", 1), ("keys.toml", 39), ("keys.toml", 1)])
def test_appended_lines_do_not_put_off_a_revocation(path, name, left):
    keys = ApiKeys(path)
    path.with_name(name).write_text("".join(LINES[:left]))
    path.with_name(name).replace(path)
    with path.open("a", buffering=1) as file:
        for number in range(SETTLED_LOOKS):
            file.write(f'new{number} = "new{number}"\n')
            keys.refresh()
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer k39")


def test_a_file_that_keeps_shrinking_revokes_keys(path):
    keys = ApiKeys(path)
    for number in range(SETTLED_LOOKS):
        path.write_text("".join(LINES[: 39 - number]))
        keys.refresh()
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer k39")
