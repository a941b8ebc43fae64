"""The package works when installed outside the checkout, with nothing but what it declares."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from ringserve.proof.local import HANG_S
from tests.cli.clients import ask

ROOT = Path(__file__).parents[2]
PIP = (sys.executable, "-m", "pip", "--disable-pip-version-check")
SOURCES = ("pyproject.toml", "setup.py", "README.md")


def run(*words, cwd=None):
    done = subprocess.run(list(map(str, words)), cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def from_wheel(source):
    run(*PIP, "wheel", "--no-deps", "--wheel-dir", source.parent, source)
    return next(source.parent.glob("*.whl"))


def from_git(source):
    author = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    for words in (("init",), ("add", "."), (*author, "commit", "--no-gpg-sign", "-m", "test")):
        run("git", *words, cwd=source)
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("requirement", [from_wheel, from_git])
def test_the_example_serves_through_a_reload(cluster, tmp_path, requirement):
    source, venv = tmp_path / "source", tmp_path / "venv"
    built = shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")
    shutil.copytree(ROOT / "src", source / "src", ignore=built)
    for name in SOURCES:
        shutil.copy(ROOT / name, source)
    run(sys.executable, "-m", "venv", "--without-pip", venv)
    pins = ROOT / "constraints.txt"
    run(*PIP, "--python", venv / "bin" / "python", "install", "-c", pins, requirement(source))
    shutil.rmtree(source)

    (installed,) = venv.glob("lib/*/site-packages/ringserve")
    checkout = ROOT / "src" / "ringserve"
    for path in checkout.rglob("*.*"):
        if path.suffix not in (".pyc", ".so", ".c", ".h"):
            assert (installed / path.relative_to(checkout)).exists(), "missing from the package"

    # A gateway checks a plug-in's schemas with this, whatever its extras.
    run(venv / "bin" / "python", "-c", "import ringserve.backends.sampling.matcher")

    def command(*words):
        return cluster.spawn([venv / "bin" / "ringserve", *words, "--cluster", cluster.folder])

    up = command("up", "--port", 0, "--json")
    listing = up.stdout.readline()
    assert listing, up.stderr.read()
    cluster.gateways = json.loads(listing)["gateways"]
    assert len(cluster.stages()) == 12
    assert ask(cluster, model="tessaly-140b").json()["system_fingerprint"] == "generation-1"
    load = command("load", cluster.folder / "example" / "tessaly.toml", "--force")
    assert load.wait(HANG_S) == 0, load.stderr.read()
    assert ask(cluster, model="tessaly-140b").json()["system_fingerprint"] == "generation-2"
    up.send_signal(signal.SIGINT)
    assert up.wait(HANG_S) == 0
