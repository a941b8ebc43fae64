"""When a member of the shipped store replaces its etcd process in a rotation."""

from types import SimpleNamespace

import pytest

from ringserve.loader.replicated import folders, renewal


@pytest.mark.parametrize(("issuer", "takes_a_turn"), [("old", True), ("new", False)])
def test_an_etcd_that_turns_its_own_member_away_waits_for_no_turn(
    monkeypatch, tmp_path, issuer, takes_a_turn
):
    def ask(*request):
        asked.append(request)
        return {"ID": 1, "succeeded": True}

    asked, killed, on_change = [], [], []
    etcd = SimpleNamespace(kill=lambda: killed.append(bool(asked)))
    monkeypatch.setattr(renewal, "Asker", lambda _: SimpleNamespace(ask_any=ask))
    monkeypatch.setattr(renewal, "_on_change", lambda _, take: on_change.append(take))
    monkeypatch.setattr(renewal, "time", SimpleNamespace(sleep=lambda _: None))
    monkeypatch.setattr(renewal.psutil.Process, "children", lambda _: [etcd])
    for name in "old", "new":
        (tmp_path / name).mkdir()
        folders.certify(tmp_path / name / "authority", name)
        with (tmp_path / "authority.crt").open("ab") as trusted:
            trusted.write((tmp_path / name / "authority.crt").read_bytes())
        if name == "old":
            renewal.follow_in_etcd(tmp_path, ["a"])
    folders.certify(tmp_path / "member", "member", "a", tmp_path / issuer / "authority")
    on_change[0]()
    assert killed == [takes_a_turn]
