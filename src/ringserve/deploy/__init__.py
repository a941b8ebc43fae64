"""Turns a description of a cluster's machines into one installer for each.

`inventory` reads the description, `contents` decides what each machine gets, and `folder` writes
the installers. On the machine, `files/installer.sh` installs the packages and then runs `install`.
`upgrade` runs the installers of a cluster that serves.
"""

from importlib.resources import files
from string import Template


class _Template(Template):
    delimiter = "@@"  # Shells, systemd, Prometheus and Grafana all have a use for `$`.


def shipped(name: str, /, **values: object) -> str:
    """The text of one of `files/`, with these values in place of each `@@key`."""
    return _Template((files(__name__) / "files" / name).read_text()).substitute(values)
