"""An installer may be cut short at any step, or get a mistyped option, and harm nothing."""

import os
import subprocess
import sys
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import pytest

from ringserve import __version__
from ringserve.deploy import install, inventory, upgrade
from ringserve.protocol.operator import NodeRow
from ringserve.system.errors import RingserveError
from tests.deploy.site import WHEEL, Site, files_in

UNIT = "h1/etc/systemd/system/ringserve@agent.service"
PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}"


class KilledError(Exception):
    pass


def release(site, build):
    (site.root / WHEEL).write_text(build)
    site.write()
    return site.machine("h1")


@pytest.mark.parametrize("next_build", ["first", "second", "third"])
def test_any_installer_can_follow_one_that_was_killed(tmp_path, monkeypatch, next_build):
    site, real = Site(tmp_path), install._put
    for point in count():
        site.install("h1", release(site, "first"))
        points = count()

        def put(*args, points=points, point=point):
            changed = real(*args)
            if next(points) == point:
                raise KilledError
            return changed

        with monkeypatch.context() as patch:
            patch.setattr(install, "_put", put)
            try:
                site.install("h1", release(site, "second"))
                break
            except KilledError:
                pass
        site.install("h1", machine := release(site, next_build))
        assert machine.release in (site.root / UNIT).read_text()
    assert point > 8


def run_installer(site, *options, **how):
    words = ["sh", site.folder / "machines/h1.sh", *options]
    return subprocess.run(words, env=os.environ | {"PATH": PATH}, text=True, **how)


def test_an_installer_finishes_though_its_output_is_closed(tmp_path):
    release(site := Site(tmp_path), "first")
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing, "wb") as closed:
        assert not run_installer(site, "--root", site.root / "h1", stdout=closed).returncode
    assert "restart_on" in (site.root / "h1/etc/ringserve/deployed.json").read_text()


@pytest.mark.parametrize("options", [["--onyl", "agent"], ["agent"], ["--only"], ["--ro", "x"]])
def test_an_installer_refuses_an_unknown_option_before_it_installs_anything(tmp_path, options):
    release(site := Site(tmp_path), "first")
    done = run_installer(site, *options, capture_output=True, cwd=tmp_path)
    assert done.returncode == 2 and "the options are --only ROLE and --root DIR" in done.stderr


def test_no_unit_is_pointed_at_a_release_that_is_not_installed(tmp_path):
    site = Site(tmp_path)
    site.install("h1", release(site, "first"))
    before = files_in(site.root / "h1")
    with pytest.raises(RingserveError, match="is not installed, so nothing was changed"):
        next(install.install(release(site, "second"), install.Systemd(site.root / "h1")))
    assert files_in(site.root / "h1") == before


def test_an_upgrade_runs_the_installer_of_a_node_that_already_has_its_release(tmp_path):
    """An installer that was killed may have given that node another release's unit."""
    release(site := Site(tmp_path), "first")
    row = SimpleNamespace(**dict.fromkeys(NodeRow.__struct_fields__))
    vars(row).update(name="h1", role="agent", version=__version__, connected=True)
    status = SimpleNamespace(nodes=[row], problems=[], rings=[], stages=[])
    control, installed = SimpleNamespace(status=lambda: status), []
    roll = upgrade.Upgrade(inventory.read(site.file), site.folder, control, print, 1)
    roll._install = lambda role, names: installed.extend(names)
    roll._step("agent", ["h1"], is_ill=False)
    assert installed == ["h1"]
