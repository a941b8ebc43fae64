import json
import subprocess
import sys

import psutil
import pytest


@pytest.fixture
def bench(tmp_path):
    """Run `ringserve bench` on a cluster that it starts, and return its figures."""

    def bench(*arguments):
        argv = [sys.executable, "-m", "ringserve", "bench", *map(str, arguments)]
        argv += ["--json", "--keep", tmp_path / "work", "--save", tmp_path / "record.json"]
        done = subprocess.run(argv, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        left = psutil.process_iter(["cmdline"])
        assert not [p for p in left if str(tmp_path) in " ".join(p.info["cmdline"] or ())]
        figures = json.loads(done.stdout)
        assert figures["checked"] > figures["wrong"] == 0
        merge = [sys.executable, "-m", "ringserve", "bench", "merge", tmp_path / "record.json"]
        headline = subprocess.check_output(merge, text=True).splitlines()[-1]
        assert headline.startswith(f"RESULT {arguments[0]} ")
        return figures

    return bench
