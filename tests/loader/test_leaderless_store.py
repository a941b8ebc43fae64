"""When a replica of the shipped store takes over from a primary that stopped in good order."""

from contextlib import closing, suppress
from importlib import import_module
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import json, yaml
from patroni import dcs, global_config

from ringserve.loader.replicated import disk, etcd, last_second, old_primary, patroni, promotion
from ringserve.proof.local import wait_for
from tests.known.marks import given, known
from tests.loader.stores import set_on
from tests.postgres import Postgres


@pytest.mark.parametrize(
    ("folder", "takes_over"),
    [("silent", False), ("used", False), ("unreadable", False), ("empty", True), ("new", True)],
)
def test_a_last_primary_is_awaited_unless_it_says_that_it_is_empty(
    monkeypatch, tmp_path, folder, takes_over
):
    asked, said = [], {}

    def ask(host, port, path, body=None):
        asked.append(path)
        return {"members": [], "role": "uninitialized"}

    if folder == "unreadable":
        (tmp_path / "data").symlink_to(tmp_path / "unmounted")
    elif folder != "new":
        (tmp_path / "data" / ("global" if folder == "used" else "")).mkdir(parents=True)
    with suppress(OSError):
        said = {} if folder == "silent" else {"last": json.encode(disk.look(tmp_path))}
    monkeypatch.setattr(disk.etcd, "read", lambda *_: said)
    logs = {host: promotion.Replica((1, 0, end), frozenset()) for end, host in enumerate("ab")}
    looks = iter(range(3 * patroni.LEADERLESS_LOOKS))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(patroni, "time", SimpleNamespace(sleep=lambda _: next(looks)))
    with pytest.raises(StopIteration):
        patroni.lead_if_nobody_does(SimpleNamespace(ask=ask), None, "b", ["a", "b", "last"])
    assert ("/failover" in asked) == takes_over


@pytest.mark.slow
@pytest.mark.parametrize("follows", [False, True])
def test_a_server_shows_no_log_until_it_has_replayed_all_of_its_own(follows):
    with closing(Postgres()) as primary, closing(Postgres(replica_of=primary)) as replica:
        set_on(replica, "recovery_min_apply_delay", "1h")  # For a slow disk.
        primary.execute("CREATE TABLE late ()")
        [(end,)] = primary.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
        stored = f"SELECT 1 WHERE pg_last_wal_receive_lsn() - '0/0' >= {end}"
        wait_for(lambda: replica.execute(stored), "the replica to have it")
        primary.crash()
        if not follows:
            set_on(replica, "primary_conninfo", "")
        replica.crash()
        replica.start()
        assert not replica.execute(promotion.SOURCES)
        set_on(replica, "recovery_min_apply_delay", "0")
        wait_for(lambda: replica.execute(promotion.SOURCES), "the replay")
        assert replica.execute("SELECT * FROM late") == []


@pytest.mark.parametrize("keys", [{}, {"sync": '{"leader": "last", "sync_standby": "heir"}'}])
@pytest.mark.parametrize(("host", "other"), [("heir", "last"), ("last", "heir")])
def test_an_heir_and_its_own_copy_do_not_second_each_other(monkeypatch, keys, host, other):
    """The third member returns once the heir has begun to wait for it."""
    own = promotion.Replica((1, 5), frozenset())
    logs = {"heir": own, "last": own._replace(is_new=True)}

    def tell(news):
        if f"{other} or" not in news:
            logs["fresh"] = own._replace(place=(1, 6))

    monkeypatch.setattr(promotion, "PATIENCE_S", 0.01)
    monkeypatch.setattr(promotion, "tell", tell)
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(disk.etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "_is_untouched", lambda *_: False)
    assert not promotion.may_promote(None, None, host, [other, "fresh"])


def test_an_old_disk_does_not_hide_a_commit_that_the_primary_had_yet_to_note(monkeypatch):
    """The primary is late, and the replica that had the commit has gone back."""
    keys = {"sync": '{"leader": "last"}', "status": '{"optime": 5}'}
    ends = {"heir": 5, "old": 2, "last": 6}
    logs = {host: promotion.Replica((1, end), frozenset()) for host, end in ends.items()}
    late = logs.pop("last")
    monkeypatch.setattr(promotion, "tell", lambda _: logs.update(last=late))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(disk.etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "_is_untouched", lambda *_: False)
    assert not promotion.may_promote(None, None, "heir", ["old", "last"])


@pytest.mark.parametrize("restarted", ["heir", "other"])
@pytest.mark.parametrize(("joined_at", "counts"), [((1, 5), True), ((1, 6), False)])
def test_a_member_counts_once_the_heir_has_all_from_before_its_start(
    monkeypatch, restarted, joined_at, counts
):
    places = {"heir": (1, 1), "other": (1, 1), restarted: joined_at}
    said = {host: json.encode(disk.Report(joined_at=at)) for host, at in places.items()}
    logs = dict.fromkeys(places, promotion.Replica((1, 5), frozenset()))
    late = {} if counts else {"last": promotion.Replica((1, 6), frozenset())}
    monkeypatch.setattr(promotion, "PATIENCE_S", 0.5)
    monkeypatch.setattr(promotion, "tell", lambda _: logs.update(late))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(disk.etcd, "read", lambda *_: said)
    assert promotion.is_seconded(None, None, "heir", ["other", "last"], {}) == counts


def test_after_a_blackout_the_last_primary_seconds_a_replica_without_the_third(monkeypatch):
    keys = {"sync": '{"leader": "last"}', "status": '{"optime": 5}'}
    logs = dict.fromkeys(("heir", "last"), promotion.Replica((1, 5), frozenset()))
    monkeypatch.setattr(promotion, "tell", pytest.fail)
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(disk.etcd, "read", lambda *_: {})
    assert promotion.is_seconded(None, None, "heir", ["gone", "last"], keys)


@pytest.mark.parametrize(
    ("report", "noted", "counts"),
    [
        ({"joined_at": (1, 1), "server": "this"}, 6, True),
        ({"joined_at": (1, 1), "server": "the one before"}, 5, False),
        ({"joined_at": None, "server": "this"}, 5, False),
        pytest.param({}, 5, True, id="0.9.0"),
        pytest.param({}, 6, False, id="0.9.0, behind"),
    ],
)
def test_a_report_vouches_only_for_the_server_that_it_is_of(monkeypatch, report, noted, counts):
    logs = dict.fromkeys(("heir", "other"), promotion.Replica((1, 5), frozenset(), server="this"))
    said = dict.fromkeys(logs, json.encode({"health": disk.Health.SOUND} | report))
    late = promotion.Replica((1, 6), frozenset())
    monkeypatch.setattr(promotion, "PATIENCE_S", 10 if counts else 0.5)
    monkeypatch.setattr(promotion, "tell", lambda _: logs.update(last=late))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(disk.etcd, "read", lambda *_: said)
    keys = {"status": f'{{"optime": {noted}}}'}
    assert promotion.is_seconded(None, None, "heir", ["other", "last"], keys) == counts


@known("the store must also come back if that replica never does")
def test_a_primary_that_lacks_its_last_commit_waits_for_a_replica_that_is_very_late(
    monkeypatch, tmp_path
):
    class StillWaitingError(Exception):
        pass

    def sleep(seconds):
        clock[0] += seconds
        if clock[0] > 3600:
            raise StillWaitingError

    clock = [0]
    keys = {"sync": '{"leader": "last", "sync_standby": "behind,late"}'}
    logs = {"behind": promotion.Replica((1, 5), frozenset())}
    facts = {"Database cluster state": "in production"}
    monkeypatch.setattr(etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(old_primary, "control_facts", lambda *_: facts)
    monkeypatch.setattr(old_primary, "log_reaches", lambda *asked: asked[2:] <= (1, 5))
    monkeypatch.setattr(
        last_second, "time", SimpleNamespace(sleep=sleep, monotonic=lambda: clock[0])
    )
    with suppress(StillWaitingError):
        last_second.wait_if_behind(None, None, "last", ["last", "behind", "late"], None, tmp_path)
    assert clock[0] > 3600


@pytest.mark.parametrize(("end", "leads"), [(4, True), (5, True), (6, False)])
def test_the_last_primary_leads_again_only_once_it_sees_a_replica_that_is_not_ahead(
    monkeypatch, end, leads
):
    keys = {"sync": '{"leader": "last"}', "status": '{"optime": 5}'}
    logs = {"last": promotion.Replica((1, 5), frozenset())}
    late = promotion.Replica((1, end), frozenset())
    monkeypatch.setattr(promotion, "time", SimpleNamespace(sleep=lambda _: logs.update(late=late)))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "_is_untouched", lambda *_: False)
    assert promotion.may_promote(None, None, "last", ["gone", "late"]) == leads
    assert "late" in logs


def test_a_crashed_primary_that_is_behind_a_replica_gives_up_its_lock(monkeypatch, tmp_path):
    keys, said = {"leader": "last"}, []
    facts = {"Database cluster state": "in production"}
    monkeypatch.setattr(etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "look_at", lambda *_: promotion.Replica((1, 6), frozenset()))
    monkeypatch.setattr(old_primary, "control_facts", lambda *_: facts)
    monkeypatch.setattr(old_primary, "log_reaches", lambda *asked: asked[2:] <= (1, 5))
    monkeypatch.setattr(old_primary, "give_up_lock", lambda *_: keys.clear())
    monkeypatch.setattr(disk, "publish", lambda *told: said.append(told[-1].is_empty))
    last_second.wait_if_behind(None, None, "last", ["last", "ahead"], None, tmp_path)
    assert (keys, said) == ({}, [True])


@pytest.mark.parametrize(("host", "timeline"), [("last", 1), ("heir", 2)])
def test_neither_primary_of_an_unnoted_failover_waits_for_the_third(
    monkeypatch, tmp_path, host, timeline
):
    keys = {"leader": "heir", "sync": '{"leader": "last", "sync_standby": "heir,gone"}'}
    logs = {"heir": promotion.Replica((2, 6), frozenset())}
    facts = {"Database cluster state": "in production"}
    monkeypatch.setattr(etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(old_primary, "control_facts", lambda *_: facts)
    monkeypatch.setattr(old_primary, "log_reaches", lambda *asked: asked[2:] <= (timeline, 5))
    monkeypatch.setattr(old_primary, "give_up_lock", lambda *_: None)
    monkeypatch.setattr(disk, "publish", lambda *_: pytest.fail("it stays off"))
    monkeypatch.setattr(last_second, "tell", pytest.fail)
    last_second.wait_if_behind(None, None, host, ["last", "heir", "gone"], None, tmp_path)


@known("it takes its heir's note for its own, and so its disk for an old one")
def test_the_last_primary_starts_though_its_heir_noted_a_place_and_lost_its_lock(
    monkeypatch, tmp_path
):
    keys = {"sync": '{"leader": "last", "sync_standby": "heir,gone"}', "status": '{"optime": 6}'}
    logs, waits = {"heir": promotion.Replica((2, 6), frozenset())}, iter(range(10_000))
    (tmp_path / "global").mkdir()
    (tmp_path / "global" / "pg_control").touch()
    monkeypatch.setattr(etcd, "read", lambda *asked: {} if disk.KEYS in asked else keys)
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(old_primary, "log_reaches", lambda *asked: asked[2:] <= (1, 5))
    monkeypatch.setattr(old_primary, "give_up_lock", lambda *_: None)
    monkeypatch.setattr(old_primary, "time", SimpleNamespace(sleep=lambda _: next(waits)))
    has_started = False
    with suppress(StopIteration):
        old_primary.wait_if_old(None, "last", ["last", "heir", "gone"], None, tmp_path)
        has_started = True
    assert has_started


@known("Patroni compares where the logs end, and not their timelines")
def test_an_old_primary_s_longer_log_does_not_keep_the_later_timeline_from_leading(monkeypatch):
    """Patroni's own race, with the shipped settings. The heir is away, and `sync` is outdated."""
    import_module("patroni.postgresql")  # Or `ha` imports itself in a circle.
    ha = import_module("patroni.ha")
    shipped = yaml.decode(Path(patroni.__file__).with_suffix(".yml").read_bytes())
    monkeypatch.setattr(global_config, "_GlobalConfig__config", shipped["bootstrap"]["dcs"])
    places = {"last": (1, 0x5000000), "third": (2, 0x5001388)}
    members = [dcs.Member(1, host, None, {"api_url": host}) for host in places]

    def answer(member):
        timeline, end = places[member.name]
        said = {"timeline": timeline, "xlog": {"replayed_location": end}}
        return ha._MemberStatus.from_api_response(member, said)

    def wins_the_lock(host, noted):
        timeline, end = places[host]
        race = ha.Ha.__new__(ha.Ha)
        race.cluster = SimpleNamespace(
            timeline=1,
            history=None,
            sync=dcs.SyncState(1, "last", "heir,third", 1),
            status=dcs.Status.empty()._replace(last_lsn=noted),
        )
        race.state_handler = SimpleNamespace(
            name=host,
            supports_multiple_sync=True,
            last_operation=lambda: end,
            replica_cached_timeline=lambda _: timeline,
        )
        race.fetch_nodes_statuses = lambda others: map(answer, others)
        return race._is_healthiest_node(members)

    noted = places["last"][1]
    given(wins_the_lock("third", noted))
    places["last"] = (1, 0x60000A0)  # Its crash recovery goes on to a new file of the log.
    if wins_the_lock("last", noted):  # `may_promote` refuses it, but its note stays.
        noted = places["last"][1]
    assert wins_the_lock("third", noted)


@pytest.mark.parametrize("role", ["replica", "primary"])
def test_a_member_copies_no_heir_that_has_yet_to_be_promoted(monkeypatch, role):
    rows = ["last replica running", "heir leader running", "other quorum_standby streaming"]
    members = [dict(zip(("name", "role", "state"), row.split(), strict=True)) for row in rows]
    asked, looks = [], iter(range(2 * patroni.STUCK_LOOKS))

    def ask(host, port, path, body=None):
        asked.append(path)
        return {"members": members, "role": role, "timeline": 1, "xlog": {"location": 5}}

    monkeypatch.setattr(etcd, "read", lambda *_: {"leader": "heir"})
    clock = SimpleNamespace(sleep=lambda _: next(looks), monotonic=lambda: 0)
    monkeypatch.setattr(patroni, "time", clock)
    written = SimpleNamespace(is_set=lambda: True, clear=lambda: None)
    with pytest.raises(StopIteration):
        patroni.watch(SimpleNamespace(ask=ask), "last", pytest.fail, written)
    assert ("/reinitialize" in asked) == (role == "primary")
