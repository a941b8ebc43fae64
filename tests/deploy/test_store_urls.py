"""A slip in `url_file` stops no loader that runs."""

import pytest

from ringserve.deploy import install, journal
from ringserve.deploy.machine import LOADER_UNIT
from ringserve.system.errors import RingserveError
from tests.deploy.site import Site, files_in
from tests.postgres import postgres  # noqa: F401


def test_a_new_url_is_tried_before_the_loader_is_restarted(tmp_path, postgres):  # noqa: F811
    site, url = Site(tmp_path), postgres.database()

    def change(text):
        (tmp_path / "url").write_text(text, newline="")
        site.write(store={"url_file": "url"})
        return site.install("ctl")

    assert change(postgres.database()) == ["restart loader"]
    before = files_in(tmp_path / "ctl")
    with pytest.raises(RingserveError, match="new URL does not work"):
        change(url.replace("://", "://mistyped"))
    assert files_in(tmp_path / "ctl") == before and site.system("ctl").done == []
    assert change(f"\ufeff{url}\r\n") == ["restart loader"]
    assert journal._location(tmp_path / "ctl") == url


def test_a_loader_that_never_listens_fails_its_installer_though_it_has_no_journal(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(install, "START_S", 0)
    monkeypatch.setattr(
        install.subprocess, "run", lambda *a, **_: install.subprocess.CompletedProcess(a, 0, "")
    )
    with pytest.raises(RingserveError, match="has not come up"):
        install.Systemd(tmp_path).start(LOADER_UNIT, "restart")
