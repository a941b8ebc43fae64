import os

import pytest

from tests.faults.conftest import start  # noqa: F401


@pytest.fixture(autouse=True)
def no_cloud(monkeypatch, tmp_path):
    """No test may use this machine's own credentials, endpoints or cache."""
    for name in [name for name in os.environ if name.startswith(("AWS_", "GOOGLE_", "HF_TOKEN"))]:
        monkeypatch.delenv(name)
    monkeypatch.delenv("RINGSERVE_MACHINE_ROLE", raising=False)
    monkeypatch.setenv("RINGSERVE_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
