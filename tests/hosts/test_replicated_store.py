"""Each member of the shipped store fails in each way, under chat and keyed requests.

Nobody repairs anything: a member is only started again, or its network comes back. The seconds
until a load is saved again, and until a key is bound, are reported against an aim of 30.
"""

import shutil
import signal
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from itertools import count

import psycopg
import pytest

from ringserve.proof.history import Fault, now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive, send_signal, title
from tests.faults.scenario import BRISK, COUNTABLE, Scenario, completion, in_background
from tests.hosts.replicated import ETCD_PEERS, MACHINES, ReplicatedStore

RING = ring("east", "h1 h2", 12)
KEYED = replace(COUNTABLE, keyed=0.3, resent=0)
KEYLESS = replace(KEYED, keyed=0)
"""Clients with keys all end up waiting for the store, so these keep streams going."""
FAULTS = ("kill", "pause", "cut", "wipe", "old-disk")


class Trial:
    def __init__(self, machines, record):
        self.cluster = machines
        self._record = record
        self._models = [machines.model(1), machines.model(2)]
        self._numbers = count(1)
        self._keys_waited = []
        self._generations = [1]
        self.store = ReplicatedStore(machines)
        self.run = Scenario(machines, self._plan(0), tenants=["t"])
        self.run.traffic.start_clients(4, KEYED)
        self.run.load_up(6, KEYLESS)

    def _plan(self, number):
        return self.cluster.plan(RING, model=self._models[number % 2], stand_in=BRISK)

    def victims(self, which):
        """What fails together. Its etcd member leads, which is the worst case."""
        primary = self.store.primary()
        leader = self.cluster.node(self.cluster.json("status")["loader"])
        replica = next(machine for machine in MACHINES if machine != primary)
        self.store.make_etcd_leader(primary)
        members = self.store.members
        return {
            "primary": [members[f"postgres-{primary}"]],
            "replica": [members[f"postgres-{replica}"]],
            "etcd": [members[f"etcd-{primary}"]],
            "leader": [leader],
            "standby": [node for node in self.cluster.role("loader") if node is not leader][:1],
            "machine": [members[f"postgres-{primary}"], members[f"etcd-{primary}"], leader],
        }[which]

    def copy_disks(self):
        nodes = [*self.store.members.values(), *self.cluster.role("loader")]
        self.old_disks = {node: self.cluster.copy_disk(node) for node in nodes}

    @contextmanager
    def failing(self, node, fault):
        """A wiped member starts again at once, while it may still hold the lead."""
        cluster, at = self.cluster, now()
        if fault == "pause":
            with cluster.paused(node):
                yield
        elif fault == "cut":
            port = ETCD_PEERS if node.role == "etcd" else None
            with cluster.network.cut(self.store.machine(node), port=port):
                yield
            cluster.history.append(Fault(at, now(), "cut", node.role, node.name))
        elif fault == "kill":
            cluster.kill(node, whole_host=True)
            yield
            self._restart(node)
        else:
            cluster.wipe(node, self.old_disks[node] if fault == "old-disk" else None)
            self._restart(node)
            yield

    def _restart(self, node):
        self.store.start(node)
        self.cluster._healed(node)

    def survives(self, name, *faults):
        """During the faults, a load is saved and served, and a key is bound. An older key holds."""
        cluster, run = self.cluster, self.run
        number = next(self._numbers)
        plan = self._plan(number)
        before = self._bind(f"before-{number}", number)
        began = now()
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            bound = in_background(self._bind, f"during-{number}", -number)
            saved = cluster.load(plan, "--no-wait")
            keyed_s = bound.result().chunks[0].at - began
            self._record(name, f"saved after {saved.ended_at - began:.1f} s, key {keyed_s:.1f} s")
            assert saved.generation == cluster.load(plan).generation
            self._generations.append(saved.generation)
            run.answers(10, generation=saved.generation)
            # The other gateway has never seen this key, so only the store can know it.
            again = run.ask(before.body, key=before.key, tenant="t", gateway=1)
            assert again.status == 410 or again.generation == before.generation
        self.store.wait_until_whole()
        self._keys_waited.append((began, now()))
        self.cluster.history.append(Fault(began, now(), "pause", "store", "store"))

    def _bind(self, key, seed):
        def answered():
            exchange = self.run.ask(completion(answer=2, seed=seed), key=key, tenant="t")
            return exchange.outcome == "complete" and exchange

        return wait_for(answered, "a key to be bound")

    def judge(self):
        """Only a request with a key may be refused, and only while a member was failing."""
        run = self.run
        verdict = run.conclude()
        assert not verdict.violations, str(verdict)
        assert not run.crashes()
        assert verdict.word(1) == verdict.word(5) == "held"
        for each in run.traffic.exchanges:
            if each.outcome != "complete":
                assert each.key and not each.chunks, each
                met = any(each.ended_at > at and each.at < end for at, end in self._keys_waited)
                assert met and each.status in (410, 503), each
        loads = self.cluster.json("history")["loads"]
        assert [load["generation"] for load in loads] == self._generations
        self._judge_bill()
        wait_for(lambda: not self.cluster.json("status")["problems"], "a status with no problem")

    def _judge_bill(self):
        """A request runs while its key is being bound, so one that got no answer may have rows."""
        exchanges = self.run.traffic.exchanges
        bill = self.cluster.json("usage", "--by", "request")
        assert bill["complete"]
        lines = {line["id"]: line for line in bill["requests"]}
        for completion_id, each in {e.completion: e for e in exchanges if e.chunks}.items():
            line, (prompt, _, answer) = lines.pop(completion_id), each.tokens
            billed = line["prompt_tokens"], line["completion_tokens"], line["rows"]
            assert billed == (prompt, answer, prompt + answer - 1), line
        refusals = sum(each.status == 503 for each in exchanges)
        assert sum(line["result"] == "refused" for line in lines.values()) <= refusals
        for line in lines.values():
            assert (line["result"], line["prompt_tokens"], line["completion_tokens"]) in [
                ("refused", 0, 0),
                ("unknown", 0, 0),
            ], line

    def close(self):
        self.run.close()
        self.store.close()


@pytest.fixture
def trial(machines, record_property):
    with closing(Trial(machines, record_property)) as trial:
        yield trial


@pytest.mark.parametrize("which", ["machine", "primary", "replica", "etcd", "leader", "standby"])
def test_no_fault_of_a_member_costs_a_load_a_key_a_row_or_a_stream(trial, which):
    trial.copy_disks()
    for fault in FAULTS:
        trial.survives(fault, *(trial.failing(node, fault) for node in trial.victims(which)))
    trial.judge()


def test_the_primary_is_replaced_when_only_its_patroni_or_only_its_server_fails(trial):
    @contextmanager
    def signalled(part, number):
        [node] = trial.victims("primary")
        family = node.family()
        processes = [each for each in family[1:] if ("patroni_main" in title(each)) == part]
        send_signal(processes, number)
        if part:
            wait_for(lambda: not any(map(alive, family)), "the server to end with its Patroni")
        yield
        if part:
            trial.store.start(node)
        else:
            send_signal(processes, signal.SIGCONT)

    for name, is_patroni in (("Patroni", True), ("server", False)):
        for number in (signal.SIGKILL, signal.SIGSTOP):
            trial.survives(f"{name} {number.name}", signalled(is_patroni, number))
    trial.judge()


def test_a_server_that_hangs_for_good_is_started_again_by_its_own_member(trial):
    @contextmanager
    def hung():
        [node] = trial.victims("primary")
        server = [each for each in node.family()[1:] if "patroni_main" not in title(each)]
        send_signal(server, signal.SIGSTOP)
        yield
        wait_for(lambda: not any(map(alive, server)), "the hung server to be killed")

    trial.survives("hung", hung())
    trial.judge()


def test_a_replica_that_is_too_old_or_half_copied_copies_the_primary(trial):
    trial.copy_disks()
    trial.store.forget_old_log()
    [replica] = trial.victims("replica")
    trial.survives("old-disk", trial.failing(replica, "old-disk"))
    # A copy of the primary gets this file last.
    (trial.old_disks[replica] / "data" / "global" / "pg_control").unlink()
    trial.survives("half a copy", trial.failing(replica, "old-disk"))
    assert (trial.cluster.root / f"{replica.name}.txt").read_text().count("cannot catch up") == 2
    trial.judge()


def test_the_whole_store_comes_back_after_all_its_members_were_killed(trial):
    @contextmanager
    def all_killed(*old):
        with ExitStack() as stack:
            for node in trial.store.members.values():
                stack.enter_context(trial.failing(node, "kill"))
            for node in old:
                shutil.rmtree(node.state_dir)
                shutil.copytree(trial.old_disks[node], node.state_dir)
        yield

    trial.copy_disks()
    trial.survives("kill", all_killed())
    # No replica is up to take over, and the lock is still the primary's.
    trial.survives("kill, and the primary's disk is old", all_killed(*trial.victims("primary")))
    trial.judge()


def test_a_primary_and_one_replica_come_back_without_the_other(trial):
    @contextmanager
    def two_come_back():
        [gone] = trial.victims("replica")
        with trial.failing(gone, "kill"):
            with ExitStack() as stack:
                for node in trial.store.members.values():
                    if node is not gone:
                        stack.enter_context(trial.failing(node, "kill"))
            yield

    trial.survives("kill", two_come_back())
    trial.judge()


def test_a_server_that_is_still_copying_the_primary_confirms_no_commit(trial):
    log = trial.cluster.root / f"{trial.victims('primary')[0].name}.txt"
    first, second = (
        trial.store.members[f"postgres-{machine}"]
        for machine in MACHINES
        if machine != trial.store.primary()
    )

    def replicas_at_a_commit():
        with psycopg.connect(trial.store.url, target_session_attrs="read-write") as server:
            server.execute("CREATE TABLE probe ()")
            server.commit()
            return server.execute("SELECT COUNT(replay_lsn) FROM pg_stat_replication").fetchone()

    @contextmanager
    def only_a_copy():
        seen = len(log.read_text())
        with trial.failing(first, "kill"):
            trial.cluster.kill(second, whole_host=True)
            wait_for(lambda: "(*)" in log.read_text()[seen:], "any stream to count")
            committing = in_background(replicas_at_a_commit)
            with trial.failing(second, "wipe"):
                assert committing.result() == (1,)
                yield

    trial.survives("wipe", only_a_copy())
    trial.judge()
