"""The real installer, with the real apt and pip, in a root that has only Debian's base packages."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from ringserve import __version__
from tests.deploy import site as sites

ROOT = Path(__file__).parents[2]
SOURCES = Path("/etc/apt/sources.list.d/debian.sources")
OF_THIS_NETWORK = "/etc/hosts", "/etc/resolv.conf", "/etc/ssl/certs/ca-certificates.crt"

pytestmark = [
    pytest.mark.slow,
    pytest.mark.timeout(1200),
    pytest.mark.skipif(
        os.geteuid() or not shutil.which("debootstrap") or not SOURCES.exists(),
        reason="needs root and debootstrap, on Debian",
    ),
]


def run(*words, **how):
    done = subprocess.run(words, capture_output=True, text=True, **how)
    assert not done.returncode, done.stdout[-2000:] + done.stderr[-4000:]
    return done.stdout


@pytest.fixture
def debian(tmp_path):
    root, mirror = tmp_path / "debian", re.search(r"(?m)^URIs: (\S+)", SOURCES.read_text())[1]
    run("debootstrap", "--variant=minbase", "--include=ca-certificates", "bookworm", root, mirror)
    for path in OF_THIS_NETWORK:
        shutil.copy(path, root / path.lstrip("/"))
    (root / "usr/local/sbin/systemctl").symlink_to("/bin/true")
    yield root
    shutil.rmtree(root)


def test_an_installer_brings_all_that_pip_needs(tmp_path, debian, monkeypatch):
    source = tmp_path / "source"
    shutil.copytree(ROOT / "src", source / "src", ignore=shutil.ignore_patterns("*.so", "*-info"))
    for name in "pyproject.toml", "setup.py", "README.md":
        shutil.copy(ROOT / name, source)
    run(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", tmp_path / "w", source)
    [wheel] = (tmp_path / "w").iterdir()
    if "cp311" not in wheel.name:
        pytest.skip("the wheel must be for Debian 12's Python")
    monkeypatch.setattr(sites, "WHEEL", wheel.name)
    site = sites.Site(tmp_path)
    shutil.copy(wheel, tmp_path)
    site.file.write_text(f'constraints = "{ROOT}/constraints.txt"\n{site.describe().read_text()}')
    sites.folder.write(sites.inventory.read(site.file), site.folder)

    assert not (debian / "usr/bin/cc").exists()
    passed = {k: v for k, v in os.environ.items() if k in ("PIP_CERT", "PIP_INDEX_URL")}
    env = passed | {"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
    with (site.folder / "machines/h1.sh").open() as script:
        run("chroot", debian, "sh", "-s", "--", "--only=none", stdin=script, env=env)
    assert run("chroot", debian, "ringserve", "--version", env=env).strip() == __version__
