"""Makes this machine match a `Machine`.

- It replaces or deletes only files that it wrote itself, and that nobody has changed since. It
  checks them all before it changes any. It never touches a node's data.
- A service restarts only if something has changed that it would not read again by itself.
- `deployed.json` records both. A service is recorded once it runs, so the next run finishes one
  that was cut short. A file is recorded before it is written, so any run can follow such a one.
"""

import pwd
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec
import psutil

from ringserve.deploy import journal
from ringserve.deploy.machine import (
    LOADER_UNIT,
    PROGRAMS,
    SETTINGS,
    STATE,
    UNITS,
    File,
    Machine,
    Service,
)
from ringserve.system.errors import RingserveError
from ringserve.system.files import sync_folder, write_durably

RECORD = SETTINGS / "deployed.json"
TO_RESTART, TO_STOP = "is yet to be restarted", "is yet to be stopped"
"""How an installer's line ends for a unit that `--only` has left out of date."""
START_S = 60.0
STEADY_S = 4.0
"""A service must listen this long. A balancer then has a gateway back before the next stops."""


class Record(msgspec.Struct):
    name: str
    cluster_id: str
    written_at: float
    files: dict[str, str] = {}
    """The SHA-256 of each."""
    services: dict[str, Service] = {}
    replaced: dict[str, str] = {}
    """While a file is being written, the SHA-256 of what it had before."""


class Files:
    """A machine below another root. It gets the files, and has neither users nor services."""

    def __init__(self, root: Path) -> None:
        self.root = root

    def at(self, path: Path | str) -> Path:
        return self.root / Path(path).relative_to("/")

    def has_release(self, release: str) -> bool:
        return True

    def give(self, path: Path, user: str) -> None:
        pass

    def systemctl(self, *words: str) -> str:
        return ""

    def start(self, unit: str, verb: str) -> str:
        return "is written, and not started"


class Systemd(Files):
    """This machine itself."""

    def has_release(self, release: str) -> bool:
        return (self.at(release) / "complete").exists()

    def give(self, path: Path, user: str) -> None:
        shutil.chown(path, user, pwd.getpwnam(user).pw_gid)

    def systemctl(self, *words: str) -> str:
        done = subprocess.run(["systemctl", *words], capture_output=True, text=True)
        if done.returncode and words[0] != "is-active":
            raise RingserveError(f"`systemctl {' '.join(words)}` failed: {done.stderr.strip()}")
        return done.stdout.strip()

    def start(self, unit: str, verb: str) -> str:
        try:
            self.systemctl(verb, unit)
            self._await_listening(unit)
            # The loader may have to wait for machines that are not installed yet.
            if unit == LOADER_UNIT and journal.is_absent(self.root):
                return f"waits for its journal. {journal.advice()}"
        except RingserveError as error:
            ask = ["journalctl", "--unit", unit, "--lines", "12", "--output", "cat"]
            log = subprocess.run(ask, capture_output=True, text=True, errors="replace").stdout
            raise RingserveError(f"{error}\n{log.strip()}") from None
        return "is running"

    def _await_listening(self, unit: str) -> None:
        give_up_at = time.monotonic() + START_S
        while time.monotonic() < give_up_at:
            pid = self._listener(unit)
            time.sleep(STEADY_S if pid else 0.5)
            if pid and pid == self._listener(unit):
                return
        raise RingserveError(f"{unit} has not come up in {START_S:g} s. Its log ends:")

    def _listener(self, unit: str) -> int:
        """The service's main process, if that or a child listens on a port. Otherwise 0."""
        pid = int(self.systemctl("show", "--property", "MainPID", "--value", unit))
        with suppress(psutil.Error):
            main = psutil.Process(pid)
            for process in (main, *main.children()):
                if any(each.status == "LISTEN" for each in process.net_connections("tcp")):
                    return pid
        return 0


def install(machine: Machine, system: Files, only: str = "") -> Iterator[str]:
    """Yield a line for the operator about each step. With `only`, other roles' units stay."""
    record = _checked_record(machine, system)
    if not system.has_release(machine.release):
        raise RingserveError(
            f"{machine.release} is not installed, so nothing was changed; run the whole installer"
        )
    if system.systemctl("is-active", LOADER_UNIT) == "active":
        journal.check_new_url(system.root, machine)
    held = {str(UNITS / unit) for unit in machine.services if only not in unit}

    def save() -> None:
        _put(system, str(RECORD), File(msgspec.json.format(msgspec.json.encode(record))))

    for unit in [unit for unit in reversed(record.services) if unit not in machine.services]:
        if only not in unit:
            yield f"{unit} {TO_STOP}"
            continue
        yield f"stopping {unit}; its data stays"
        system.systemctl("disable", "--now", unit)
        del record.services[unit]
        save()
    for folder in map(system.at, machine.folders):
        if not folder.exists():
            folder.mkdir(0o700 if folder.is_relative_to(system.at(STATE)) else 0o755, parents=True)
            system.give(folder, "ringserve")
    record.written_at = machine.written_at
    for path, file in machine.files.items():
        if path in held:
            continue
        with suppress(FileNotFoundError):
            record.replaced[path] = sha256(system.at(path).read_bytes()).hexdigest()
        record.files[path] = sha256(file.data).hexdigest()
        save()
        has_changed = _put(system, path, file)
        record.replaced.pop(path, None)
        if has_changed:
            yield f"wrote {path}"
    has_leftovers = record.services.keys() - machine.services.keys()  # They need their files.
    for path in () if has_leftovers else sorted(record.files.keys() - machine.files.keys()):
        system.at(path).unlink(missing_ok=True)
        del record.files[path]
        record.replaced.pop(path, None)
        yield f"deleted {path}"
    save()
    _link(system.at(PROGRAMS / "current"), machine.release)
    _link(system.at("/usr/local/bin/ringserve"), f"{PROGRAMS}/current/bin/ringserve")
    system.systemctl("daemon-reload")
    for unit, wanted in machine.services.items():
        running = record.services.get(unit)
        if only not in unit:
            if running != wanted:
                yield f"{unit} {TO_RESTART}"
            continue
        if not running or system.systemctl("is-active", unit) != "active":
            running = Service("")
        system.systemctl("enable", "--force", unit)
        # A reload cuts nothing, and only then does the balancer resolve its gateways' names again.
        if running == wanted and not wanted.reload_on:
            yield f"{unit} needs no restart"
            continue
        reloads = running.restart_on == wanted.restart_on
        # Until this succeeds, nobody knows which settings the service has.
        record.services[unit] = Service(wanted.restart_on if reloads else "")
        save()
        verb = "reload" if reloads else "restart"
        yield f"{verb if running.restart_on else 'start'}ing {unit}"
        news = system.start(unit, verb)
        record.services[unit] = wanted
        save()
        yield f"{unit} {news}"


def _checked_record(machine: Machine, system: Files) -> Record:
    record = Record(machine.name, machine.cluster_id, machine.written_at)
    try:
        with suppress(FileNotFoundError):
            record = msgspec.json.decode(system.at(RECORD).read_bytes(), type=Record)
    except msgspec.DecodeError as error:
        raise RingserveError(f"{RECORD} is damaged ({error}); move it away") from None
    if (record.name, record.cluster_id) != (machine.name, machine.cluster_id):
        raise RingserveError(
            f"this is {record.name} of cluster {record.cluster_id}, and the installer is for "
            f"{machine.name} of cluster {machine.cluster_id}. Nothing was changed. To reuse the "
            f"machine, stop its services, and move {SETTINGS}* and {STATE}* away"
        )
    if record.written_at > machine.written_at:
        raise RingserveError(
            "this machine has had a newer installer, so nothing was changed; "
            "run `ringserve deploy write` again"
        )
    foreign = []
    for path in sorted({*machine.files, *record.files}):
        with suppress(FileNotFoundError):
            found, wanted = system.at(path).read_bytes(), machine.files.get(path)
            ours = record.files.get(path), record.replaced.get(path)
            is_ours = sha256(found).hexdigest() in ours
            if not is_ours and not (wanted and wanted.data == found):
                foreign.append(path)
    if foreign:
        raise RingserveError(
            f"someone else wrote or edited {', '.join(foreign)}. Nothing was changed. Copy what "
            "should stay into the cluster folder, and move these files away"
        )
    return record


def _put(system: Files, path: str, file: File) -> bool:
    """Return whether the content changed. A running node never sees it with the wrong owner."""
    target = system.at(path)
    changed = not target.exists() or target.read_bytes() != file.data
    if changed:
        target.parent.mkdir(parents=True, exist_ok=True)
        write_durably(draft := target.with_name(f".{target.name}.new"), file.data)
        draft.chmod(0o644 if file.owner == "root" else 0o600)
        system.give(draft, file.owner)
        draft.replace(target)
        sync_folder(target.parent)
    else:
        system.give(target, file.owner)  # Another release may have had another user for it.
    return changed


def _link(path: Path, target: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    (draft := path.with_name(f".{path.name}.new")).unlink(missing_ok=True)
    draft.symlink_to(target)
    draft.replace(path)
