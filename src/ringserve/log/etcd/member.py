"""`ringserve store etcd`: runs one member's etcd, and starts it only as `start_rule` allows.

The members' processes answer each other on a port of their own. The first host in the member list
conducts cold starts, which need all three anyway.
"""

import fcntl
import importlib.util
import itertools
import logging
import os
import secrets
import shutil
import signal
import subprocess
import sysconfig
import threading
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingTCPServer
from typing import Any, NoReturn

import msgspec

from ringserve.log.etcd import agreement, folders, start_rule, wal
from ringserve.log.etcd.client import ANSWER_S, Client, Credential, NoAnswerError
from ringserve.log.etcd.start_rule import Disk, Permit, Stopped
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import LOOK_S, Watch, keep_reading, make_folder
from ringserve.system.worker import Worker

POLL_S = 0.3
AFTER_FAILURE_S = 3.0
"""An etcd that has failed may fail again at once, as on a full disk."""
SWEEP_S = 60.0
"""How long a member may take to stop its etcd and read its folder."""
COMMIT_TRIES = 3
COMPARE_S = 2.0
MAX_REQUEST_BYTES = 4096
TURN_S = 1.5
"""The nth member restarts etcd for new authorities once all three have served for n times this."""
DEFRAGMENT_S = 60.0
MAX_FREE_BYTES = 256 << 20
"""etcd reuses the free pages of its file, and is told to give them back past this."""

log = logging.getLogger(__name__)


def etcd_program() -> str:
    """Raises if a member could not run on this machine."""
    search_path = os.pathsep.join([*os.get_exec_path(), sysconfig.get_path("scripts")])
    program = shutil.which("etcd", path=search_path)
    needs = {
        "`etcd` (Debian's package etcd-server)": program,
        "`setpriv` (Debian's package util-linux)": shutil.which("setpriv"),
        "ringserve's extra `replicated`": importlib.util.find_spec("google_crc32c"),
    }
    if missing := [name for name, found in needs.items() if not found]:
        raise RingserveError(f"a replicated store needs {', '.join(missing)}")
    return str(program)


class Member:
    """Its etcd and its folder. Only `worker` changes them, so a sweep never meets half a start."""

    def __init__(self, folder: Path, state_dir: Path) -> None:
        self.settings = folders.read_settings(folder)
        self.host, self.hosts = self.settings["ETCD_NAME"], folders.hosts_in(self.settings)
        self.credential = Credential(folder / "member")
        others = [host for host in self.hosts if host != self.host]
        self._others = Client(self.credential, others, folders.ETCD_PORT)
        self._argv = ["setpriv", "--pdeathsig", "KILL", etcd_program()]
        self._data = state_dir / "data"
        make_folder(state_dir)
        # etcd inherits this lock, so a successor waits until the last etcd has really ended.
        self._lock = os.open(state_dir, os.O_RDONLY)
        fcntl.flock(self._lock, fcntl.LOCK_EX)
        self.worker = Worker(lambda: None)
        self._etcd: subprocess.Popen[bytes] | None = None
        self._permit = Permit(secrets.token_hex(8), 0)
        self._waiting_since = clock.now()
        self._token = b""
        self._failures = 0

    def watch(self, *, anew: bool = False) -> bool:
        """Replace a random token in the folder, unless a restore has changed it since the last."""
        expected, self._token, path = self._token, b"", self._data / "token"
        with suppress(OSError):
            if anew or (expected and path.read_bytes() == expected):
                make_folder(self._data)
                path.write_bytes(token := secrets.token_bytes(8))
                self._token = token
        return bool(self._token)

    def waited_s(self) -> float | None:
        """None while etcd runs."""
        if (etcd := self._etcd) and etcd.poll() is None:
            self._waiting_since = clock.now()
            return None
        return clock.now() - self._waiting_since

    def stop(self) -> None:
        self._permit = Permit(self._permit.start, self._permit.stops + 1)
        self._waiting_since = clock.now()
        if self._etcd:
            self._failures = 0 if self._etcd.poll() is None else self._failures + 1
            self._etcd.kill()  # An orderly stop would wait seconds for the loaders' connections.
            self._etcd.wait()
            self._etcd = None

    def fail(self) -> None:
        """End etcd as if it had failed, so that it joins the others anew."""
        if self._etcd:
            self._etcd.kill()

    def sweep(self) -> Stopped:
        self.stop()
        return Stopped(self._permit, wal.read(self._data), self.watch(), self._failures)

    def start_cold(self, permit: Permit, disk: Disk, term: int, new_store: str) -> bool:
        """`new_store` is a token that makes a new store's ids differ from any earlier one's."""
        if permit != self._permit or disk != wal.read(self._data):
            return False
        try:
            if new_store:
                self._empty_folder()
            elif term:
                wal.raise_term(self._data, term)
        except OSError:
            self._failures += 1
            raise
        log.info("starting cold, with one other member")
        self._start(new_store)
        return True

    def forgive(self) -> None:
        """An etcd that serves has a sound folder, however often it has ended before."""
        if self._failures and self.waited_s() is None:
            own = Client(self.credential, [self.host], folders.ETCD_PORT)
            with suppress(NoAnswerError), closing(own):
                own.ask("kv/range", key=b"started")
                self._failures = 0

    def start_warm(self) -> None:
        """Start etcd if the other two can commit. It blocks on them, so not on `worker`."""
        permit, waited_s = self._permit, self.waited_s()
        if waited_s is not None and not (self._etcd and waited_s < AFTER_FAILURE_S):
            # Safeguard: a warm start follows a write by the other two
            self._others.ask("kv/put", key=b"started")
            self.worker.submit(partial(self._join, permit)).result()

    def _join(self, permit: Permit) -> None:
        if permit != self._permit:
            return
        own = [self.settings["ETCD_INITIAL_ADVERTISE_PEER_URLS"]]
        members = self._others.ask("cluster/member/list")["members"]
        ids = [int(member["ID"]) for member in members if member["peerURLs"] == own]
        # `stop` forgets its etcd, so one that is still known has ended by itself.
        if start_rule.keeps_folder(wal.read(self._data), ids, has_failed=bool(self._etcd)):
            log.info("starting warm, from this member's folder")
        else:
            for member_id in ids:
                self._others.ask("cluster/member/remove", ID=str(member_id))
            self._empty_folder()
            self._others.ask("cluster/member/add", peerURLs=own)
            log.info("joining the others as a new member")
        self._failures = 0
        self._start()

    def _empty_folder(self) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self._data)

    def _quota_bytes(self) -> int:
        """Even the commit that trims a tail needs room, so a restart always leaves some."""
        quota = int(self.settings["ETCD_QUOTA_BACKEND_BYTES"])
        with suppress(FileNotFoundError):
            return max(quota, (self._data / "member/snap/db").stat().st_size + quota // 8)
        return quota

    def _start(self, new_store: str = "") -> None:
        settings = self.settings | {
            "ETCD_DATA_DIR": str(self._data),
            "ETCD_INITIAL_CLUSTER_STATE": "new" if new_store else "existing",
            "ETCD_INITIAL_CLUSTER_TOKEN": new_store,
            # A machine may dial from another of its addresses. The authority signs only members.
            "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
            "ETCD_QUOTA_BACKEND_BYTES": str(self._quota_bytes()),
            "PATH": os.environ.get("PATH", os.defpath),
        }
        self.watch(anew=True)
        self._etcd = subprocess.Popen(self._argv, env=settings, pass_fds=[self._lock])
        # Only now, or `start_warm` could take the new permit and still find no etcd running.
        self._permit = Permit(secrets.token_hex(8), 0)

    def answer(self, path: str, body: bytes) -> object:
        """Answer the member that conducts a cold start."""
        if path == "/v3/wait":
            return self.waited_s()
        if path == "/v3/sweep":
            return self.worker.submit(self.sweep).result()
        order = msgspec.json.decode(body, type=_Order)
        start = partial(self.start_cold, order.seen.permit, order.seen.disk)
        return self.worker.submit(partial(start, order.term, order.new_store)).result()


class _Order(msgspec.Struct):
    seen: Stopped
    term: int
    new_store: str


def start_cold(credential: Credential, hosts: Sequence[str], attempt: int = 0) -> bool:
    """If these members need it, stop them all and start two. Return whether they needed it."""
    members = {host: Client(credential, [host], folders.MEMBER_PORT) for host in hosts}

    waits_s = {host: member.ask("wait") for host, member in members.items()}

    def sweep() -> dict[str, Stopped]:
        """Stopped members go first, so that one which cannot read its disk stops no other."""
        in_order = sorted(hosts, key=lambda host: waits_s[host] is None)
        answers = {host: members[host].ask("sweep", SWEEP_S) for host in in_order}
        answers = {host: answers[host] for host in hosts}
        return msgspec.convert(answers, dict[str, Stopped])

    destroyed = [0.0] * (folders.MEMBERS - len(hosts))
    if not start_rule.needs_cold_start([*waits_s.values(), *destroyed]):
        return False
    running = [host for host in hosts if waits_s[host] is None]
    if len(running) > 1 and _can_commit(Client(credential, running, folders.ETCD_PORT)):
        return False  # The third waits for a reason of its own, such as a dead disk.
    if not (chosen := start_rule.choose(sweep(), seen := sweep(), attempt)):
        raise NoAnswerError("only one member has data; the store's guide says how to recover")
    new_store = "" if chosen.term else secrets.token_hex(8)
    raised = start_rule.dated(chosen.term, seen.values(), time.time())
    for host, term in ((chosen.first, raised), (chosen.partner, 0)):
        if not members[host].ask("start", SWEEP_S, seen=seen[host], term=term, new_store=new_store):
            raise NoAnswerError(f"{host} has changed since it was stopped")
    return True


def _can_commit(etcd: Client) -> bool:
    with closing(etcd):
        for _ in range(COMMIT_TRIES):
            with suppress(NoAnswerError):
                return bool(etcd.ask("kv/put", key=b"started"))
            time.sleep(POLL_S)
    return False


def start_without(folder: Path, destroyed: str) -> bool:
    """The operator declares that member's disk lost, for one cold start of the other two."""
    hosts, credential = (
        folders.hosts_in(folders.read_settings(folder)),
        Credential(folder / "member"),
    )
    if destroyed not in hosts:
        raise RingserveError(f"{destroyed} is no member; the members are {', '.join(hosts)}")
    with suppress(NoAnswerError):
        Client(credential, [destroyed], folders.MEMBER_PORT).ask("wait")
        raise RingserveError(f"{destroyed} answers, so the store starts by itself")
    return start_cold(credential, [host for host in hosts if host != destroyed])


def _serve(member: Member, credential: Credential) -> NoReturn:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(min(int(self.headers["Content-Length"]), MAX_REQUEST_BYTES))
            try:
                status, answer = 200, member.answer(self.path, body)
            except (OSError, msgspec.DecodeError) as error:
                status, answer = 500, {"message": str(error)}
            self.wfile.write(b"HTTP/1.0 %d\r\n\r\n%s" % (status, msgspec.json.encode(answer)))

    class Server(ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

        def finish_request(self, request: Any, client_address: Any) -> None:
            request.settimeout(ANSWER_S)
            with suppress(OSError), credential.tls().wrap_socket(request, True) as link:
                Handler(link, client_address, self)

    address = folders.listen_address(member.host), folders.MEMBER_PORT
    threading.Thread(target=Server(address, Handler).serve_forever, daemon=True).start()
    attempts, told = itertools.count(), ""
    while True:
        reasons = []
        try:
            member.start_warm()
        except (NoAnswerError, OSError) as error:
            reasons.append(f"to start warm ({error})")
        try:
            if member.host == member.hosts[0]:
                start_cold(member.credential, member.hosts, next(attempts))
        except NoAnswerError as error:
            reasons.append(f"to start cold ({error})")
        if told != (told := " or ".join(reasons)) and told and member.waited_s() is not None:
            log.info("waiting %s", told)
        time.sleep(POLL_S)


def _follow_authorities(member: Member, folder: Path) -> None:
    """Restart etcd when its trusted authorities change, since it reads them only at start."""

    def read() -> list[bytes]:
        return [(folder / name).read_bytes() for name in ("authority.crt", "clients.crt")]

    def answers(host: str, path: str) -> bool:
        etcd = Client(member.credential, [host], folders.ETCD_PORT)
        with suppress(NoAnswerError), closing(etcd):
            return bool(etcd.ask(path, key=b"started"))
        return False

    def restart() -> None:
        turn_s, whole_since = TURN_S * (1 + member.hosts.index(member.host)), clock.now()
        # An etcd that refuses the present credentials is of no use, so it waits for no other.
        while clock.now() < whole_since + turn_s and answers(member.host, "maintenance/status"):
            time.sleep(POLL_S)
            if not all(answers(host, "kv/range") for host in member.hosts):
                whole_since = clock.now()
        for host in member.hosts:  # With another member away, this one could not start again.
            Client(member.credential, [host], folders.MEMBER_PORT).ask("wait")
        member.worker.submit(member.stop).result()
        log.info("etcd is restarting for its new authorities")

    watch = Watch(read(), "authorities")
    keep_reading(lambda: watch.look(read(), restart), LOOK_S)


def _compare_with_others(member: Member) -> None:
    clients = {host: Client(member.credential, [host], folders.ETCD_PORT) for host in member.hosts}
    own, others = clients.pop(member.host), list(clients.values())

    def compare() -> None:
        with suppress(NoAnswerError):
            if member.waited_s() is None and agreement.is_odd(own, others, ANSWER_S):
                log.error("this member's data is damaged, since it differs from both others'")
                member.worker.submit(member.fail).result()

    keep_reading(compare, COMPARE_S)


def defragment(member: Member) -> None:
    """Give free pages back. An etcd at its quota refuses even the leader that would compact it."""
    own = Client(member.credential, [member.host], folders.ETCD_PORT)
    with suppress(NoAnswerError), closing(own):
        status = own.ask("maintenance/status")
        alarms = own.ask("maintenance/alarm", action="GET").get("alarms", [])
        if full := [alarm for alarm in alarms if alarm.get("alarm") == "NOSPACE"]:
            revision = status["header"]["revision"]
            with suppress(NoAnswerError):  # Another member may have done it.
                own.ask("kv/compaction", revision=revision, physical=True)
        if full or int(status["dbSize"]) - int(status["dbSizeInUse"]) > MAX_FREE_BYTES:
            own.ask("maintenance/defragment", DEFRAGMENT_S)
        for alarm in full:  # A stopped member's alarm keeps it from starting warm.
            own.ask("maintenance/alarm", action="DEACTIVATE", **alarm)


def run(folder: Path, state_dir: Path) -> NoReturn:
    """Run one member, until a signal ends this process and with it etcd."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    member = Member(folder, state_dir)
    _follow_authorities(member, folder)
    keep_reading(lambda: member.worker.submit(member.watch).result(), POLL_S)
    keep_reading(member.forgive, POLL_S)
    _compare_with_others(member)
    keep_reading(partial(defragment, member), DEFRAGMENT_S)
    _serve(member, Credential(folder / "member", server=True))
