"""`status` tells an unfinished upgrade by the version, so changes need a version of their own."""

import re
import tomllib
from pathlib import Path

from ringserve import __version__

ROOT = Path(__file__).parents[1]


def test_the_version_is_that_of_the_changelog_s_first_entry():
    entries = re.findall(r"^## (.+)$", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert entries[0] == __version__
    assert tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"] == __version__
