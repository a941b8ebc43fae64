"""Three members of the replicated store on loopback, each run by `ringserve store etcd`."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
from base64 import b64decode
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import psutil
import pytest

from ringserve.log.etcd import folders
from ringserve.log.etcd.client import Client, Credential, NoAnswerError
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.processes import alive, send_signal
from tests.postgres import need_replicated_store

VERSIONS = {"etcd-3.4": Path(sys.prefix, "bin"), "etcd-3.5": Path(sys.prefix, "etcd-3.5")}
"""Debian 12's and Debian 13's, where `.ci/run` puts them."""
ALL = 0, 1, 2


class Members:
    def __init__(self, root, version="etcd-3.4"):
        need_replicated_store()
        if version != "etcd-3.4" and not (VERSIONS[version] / "etcd").exists():
            pytest.skip(f"{version} is not installed")
        self.root, self._path = root, f"{VERSIONS[version]}:{os.environ['PATH']}"
        network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        self.hosts = [f"{network}.{number + 1}" for number in ALL]
        self.url = folders.write(root / "store", self.hosts, in_place=True)
        self._credential = Credential(folders.read_url(self.url)[1])
        self.processes = {}
        self.confirmed = set()

    def settings(self, member):
        return self.root / "store" / self.hosts[member]

    def disk(self, member):
        return self.root / f"disk{member}"

    def said(self, member):
        return (self.root / f"member{member}.txt").read_text(errors="replace")

    def start(self, *members, wrapper=()):
        for member in members:
            argv = [*wrapper, *RINGSERVE, "store", "etcd", self.settings(member)]
            with (self.root / f"member{member}.txt").open("ab") as log:
                self.processes[member] = psutil.Popen(
                    [*argv, "--state-dir", self.disk(member)],
                    stdout=log,
                    stderr=subprocess.STDOUT,
                    env=os.environ | {"PATH": self._path},
                )

    def family(self, *members):
        return [
            process
            for member in members
            for process in (self.processes[member], *self.processes[member].children())
        ]

    def signal(self, number, *members):
        send_signal(self.family(*members), number)

    def kill(self, *members):
        self.signal(signal.SIGSTOP, *members)
        send_signal(family := self.family(*members), signal.SIGKILL)
        for member in members:
            self.processes.pop(member).wait()
        wait_for(lambda: not any(map(alive, family)), "the members to end")

    def copy_disk(self, member):
        """As a snapshot of a running machine."""
        copy = self.root / f"copy-{secrets.token_hex(4)}"
        self.signal(signal.SIGSTOP, member)
        subprocess.run(["cp", "-a", "--sparse=always", self.disk(member), copy], check=True)
        self.signal(signal.SIGCONT, member)
        return copy

    def put_back(self, member, copy=None):
        shutil.rmtree(self.disk(member))
        if copy:
            copy.rename(self.disk(member))

    def ask(self, members, path, **request):
        """None if none of them answers."""
        etcd = Client(self._credential, [self.hosts[each] for each in members], folders.ETCD_PORT)
        with closing(etcd), suppress(NoAnswerError):
            return etcd.ask(path, **request)
        return None

    def try_commit(self, value=b""):
        key = f"test/{secrets.token_hex(8)}".encode()
        if is_confirmed := bool(self.ask(self.processes, "kv/put", key=key, value=value)):
            self.confirmed.add(key)
        return is_confirmed

    def commit(self, count=1, value=b""):
        for _ in range(count):
            wait_for(lambda: self.try_commit(value), "a commit")

    def end_other_commits(self):
        """Leave the test as the only writer. Each member's process asks for alarms through the log
        once a minute, and etcd logs the cluster's version about 4 s after all three first run."""

        def has_version(host):
            link = HTTPSConnection(host, folders.ETCD_PORT, context=self._credential.tls())
            with closing(link):
                link.request("GET", "/version")
                said = json.load(link.getresponse())
            return said["etcdcluster"].split(".")[:2] == said["etcdserver"].split(".")[:2]

        send_signal(list(self.processes.values()), signal.SIGSTOP)
        wait_for(lambda: all(map(has_version, self.hosts)), "etcd to log the cluster's version")

    def leader(self):
        def leads(member):
            status = self.ask([member], "maintenance/status")
            return status and status.get("leader") == status["header"]["member_id"]

        return wait_for(lambda: list(filter(leads, self.processes)), "etcd's leader")[0]

    def assert_whole(self):
        """Each member that was started answers, with every confirmed commit."""
        everything = {"key": b"test/", "range_end": b"test0", "keys_only": True}
        for member in self.processes:
            found = wait_for(
                lambda member=member: self.ask([member], "kv/range", **everything),
                f"member {member}",
            )
            assert self.confirmed <= {b64decode(pair["key"]) for pair in found.get("kvs", [])}

    def close(self):
        self.kill(*self.processes)
        for log in sorted(self.root.glob("member?.txt")):
            print(f"--- {log}", *log.read_text().splitlines()[-20:], sep="\n")
        for folder in (*self.root.glob("disk?"), *self.root.glob("copy-*")):
            shutil.rmtree(folder)  # Each has 128 MB, and pytest keeps its folders.
