"""Each member of the shipped store fails in each way, under chat and keyed requests.

Nobody repairs anything: a member is only started again, or its network comes back. The seconds
until a load is saved again, and until a key is bound, are reported against an aim of 5.
"""

import shutil
import signal
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from itertools import count

import pytest

from ringserve.log.etcd.folders import ETCD_PEER_PORT
from ringserve.proof.history import Fault, now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import send_signal
from tests.faults.scenario import BRISK, COUNTABLE, Scenario, completion, in_background
from tests.hosts.replicated import ReplicatedStore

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
        """What fails together."""
        first = self.store.leader()
        leader = self.cluster.node(self.cluster.json("status")["loader"])
        return {
            "etcd": [first],
            "follower": [node for node in self.store.members.values() if node is not first][:1],
            "leader": [leader],
            "standby": [node for node in self.cluster.role("loader") if node is not leader][:1],
            "machine": [first, leader],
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
            port = ETCD_PEER_PORT if node.role == "etcd" else None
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


@pytest.mark.parametrize("which", ["machine", "etcd", "follower", "leader", "standby"])
def test_no_fault_of_a_member_costs_a_load_a_key_a_row_or_a_stream(trial, which):
    trial.copy_disks()
    for fault in FAULTS:
        trial.survives(fault, *(trial.failing(node, fault) for node in trial.victims(which)))
    trial.judge()


def test_the_store_goes_on_when_only_a_members_etcd_fails(trial):
    @contextmanager
    def signalled(number):
        [node] = trial.victims("etcd")
        send_signal(etcd := node.family()[1:], number)
        yield
        send_signal(etcd, signal.SIGCONT)

    for number in (signal.SIGKILL, signal.SIGSTOP):
        trial.survives(number.name, signalled(number))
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
    trial.survives("kill, and the leader's disk is old", all_killed(*trial.victims("etcd")))
    trial.judge()


def test_two_members_come_back_once_the_third_is_declared_destroyed(trial):
    @contextmanager
    def two_come_back():
        [gone] = trial.victims("follower")
        others = [node for node in trial.store.members.values() if node is not gone]
        with trial.failing(gone, "kill"):
            with ExitStack() as stack:
                for node in others:
                    stack.enter_context(trial.failing(node, "kill"))
            folder = trial.cluster.root / "store" / others[0].address
            start = "store", "start", folder, "--without", gone.address
            wait_for(lambda: not trial.cluster.run(*start, check=False).returncode, "a start")
            yield

    trial.survives("kill", two_come_back())
    trial.judge()
