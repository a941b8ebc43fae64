"""Moves a node's usage into its log, and says what of the log to send. It has no clock or socket.

- A record's entry is given up only once the log or the ledger holds it durably, so a crash at any
  point repeats a range at worst.
- A checkpoint through some time follows all that the run did for requests that began before then.
  All nodes choose the same times, so that one request's facts have few dates.
- What a killed run had not logged, the next one logs in its name, and only then closes it.

A round is `checkpoint`, `log.sync` and `confirm`. Every method may block on the disk.
"""

import errno
import logging
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import RingId
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.usage import (
    SKEW_S,
    Booked,
    Closed,
    Delivery,
    Entry,
    Report,
    Rings,
    Trouble,
)
from ringserve.usage import earlier_records, record_copy, roster, stream_copy, streams
from ringserve.usage.log import HARMLESS, REPORT_BYTES, WITH_ROSTER, Disk, Log
from ringserve.usage.record_copy import RecordCopy
from ringserve.usage.record_reader import Ranges, RecordReader

STEP_S = 60
"""A busy run's checkpoints are at multiples of this, and at least as old, so that most requests
have ended and are logged only once."""
SPREAD_S = 20
"""Nodes must not all send their long sessions at once."""
IDLE_S = 10
"""How often a run with no work makes a checkpoint."""
AT_ONCE = 2000
"""Deliveries in one entry."""
ENTRY_BYTES = REPORT_BYTES * 15 // 16
"""Of those deliveries. Names that do not compress still fit in a report."""
COPY = "copy"
FULL = errno.ENOSPC, errno.EDQUOT
PASSING = errno.EMFILE, errno.ENFILE, errno.ENOMEM

T = TypeVar("T")
log = logging.getLogger(__name__)


class Scribe:
    def __init__(self, state_dir: Path, role: str, name: str, run: int, disk: Disk) -> None:
        self.booked: dict[int, int] = {}
        """How much of each run's log the ledger has."""
        self.collected = 0.0
        """The newest `Collect` whose answer is in the log."""
        self.clock_went_back = False
        """Whether the loader has said that an earlier loader's clock was ahead of its own."""
        self._run = run
        self._folder = state_dir / "usage"
        self.log = Log(self._folder / "log", name, run, disk)
        self.copies: dict[Path, RecordCopy] = {}
        """By record."""
        self.stream_copy = stream_copy.StreamCopy(self._copy_path(run, "streams"))
        self._memory, self._has_threads = disk.memory, disk.has_threads
        self.roster = roster.Roster(disk.memory, run) if role == "agent" else None
        self._records: dict[Path, RecordReader] = {}
        self._open: set[Path] = set()
        self._inherited: set[Path] = set()
        """An earlier agent's records."""
        self._has_inherited = False
        self._untaken: list[Callable[[], None]] = []
        """Retries of dead runs' files that could not be opened yet."""
        self._closing: list[Closed] = []
        self._closing_end = math.inf
        self._rings: dict[RingId, Ring] = {}
        self._models: dict[int, str] = {}
        self._unconfirmed: list[Ranges] = []
        self._unconfirmed_from = self._unconfirmed_end = 0
        self._ended: list[RecordReader] = []
        self._through = 0.0
        self._has_stopped = self._has_closed = self._has_swept = False
        self._look_back()

    def _copy_path(self, run: int, name: str) -> Path:
        """It is outside the run's folder, which an earlier release could then not remove."""
        return self._folder / "log" / f"{COPY}-{run}.{name}"

    def _look_back(self) -> None:
        """Take what dead runs have left. What has to wait is tried again in each round."""
        self.log.look_back()
        with self.log.trying("leftovers"):
            if self.log.knows_the_dead and not self._has_inherited:
                self._inherit()
            errors = []
            for take in list(self._untaken):
                try:
                    take()
                    self._untaken.remove(take)
                except OSError as error:
                    errors.append(error)
            if errors:
                raise errors[0]

    def _inherit(self) -> None:
        unclosed = self.log.unclosed
        self._closing = list(unclosed.values())
        if self.roster:
            self._inherited = self._find_records()
        self._untaken += (partial(self._take_record, path) for path in sorted(self._inherited))
        self._untaken += (partial(self._take_streams, *each) for each in unclosed.items())
        self._untaken += (partial(self._take_copy, *each) for each in unclosed.items())
        self._has_inherited = True

    def _find_records(self) -> set[Path]:
        """Return the dead runs' records, and note a loss if there may be others."""
        paths: set[Path] = set()
        older = []
        for folder, closed in self.log.unclosed.items():
            if not folder.name.endswith(WITH_ROSTER):
                older.append(closed.run)
                continue
            left, is_listed = roster.left_by(self._memory, closed.run)
            paths |= left
            if not is_listed:
                self._note_loss(closed.run)
        if older:
            left, is_whole = earlier_records.left_by(self._folder, self._memory, older)
            paths |= left
            if not is_whole:
                self._note_loss()
            earlier_records.tidy(self._folder, self._memory, older)
        return paths

    def _take_record(self, path: Path) -> None:
        try:
            self._records[path] = RecordReader(path)
        except (FileNotFoundError, ValueError, TypeError, msgspec.DecodeError) as error:
            log.warning("the usage record %s is lost or damaged: %s", path, error)
            self._note_loss()
            roster.strike(path)
            self._inherited.discard(path)

    def _take_copy(self, folder: Path, closed: Closed) -> None:
        groups = _if_readable(partial(earlier_records.unlogged_in, folder))
        pattern = self._copy_path(closed.run, "[0-9]*")
        for path in sorted(pattern.parent.glob(pattern.name)):
            groups += _if_readable(partial(record_copy.left_in, path))
        for parts in groups:
            self._append(Entry(0, parts=parts, left_by=closed.run))

    def _sweep(self) -> None:
        """Delete the other runs' copies. Call it once all those runs are closed."""
        with suppress(OSError):
            for path in (self._folder / "log").glob(f"{COPY}-*"):
                if path.stem != self._copy_path(self._run, "0").stem:
                    path.unlink()
            self._has_swept = True

    def _note_loss(self, run: int | None = None) -> None:
        """Close this dead run, or all of them, with a gap."""
        self._closing = [
            replace(each, whole=False) if run in (None, each.run) else each
            for each in self._closing
        ]
        for folder, closed in self.log.unclosed.items():
            if run in (None, closed.run) and folder.is_dir():  # For a later run to see.
                (folder / "intact").unlink(missing_ok=True)

    def _take_streams(self, folder: Path, closed: Closed) -> None:
        path = streams.path_of(self._memory, closed.run)
        left, is_whole = [], closed.whole
        try:
            if path.exists() or (folder / "streams").exists():
                left = list(streams.left_in(path))
        except (FileNotFoundError, ValueError, TypeError, msgspec.DecodeError):
            self._closing, is_whole = [replace(each, whole=False) for each in self._closing], False
        # A count may fall, so the older copy that a power loss leaves could bill too much.
        if not is_whole and self.log.shares_page_cache(folder):
            sending = attrgetter("request", "generation", "began")
            newer = set(map(sending, left))
            copy = self._copy_path(closed.run, "streams")
            copied = _if_readable(partial(stream_copy.left_in, copy))
            left += (each for each in copied if sending(each) not in newer)
        self.deliver(0, left, left_by=closed.run)

    @property
    def trouble(self) -> Trouble:
        for error in list(self.log.errors.values()):
            is_full = error.errno in FULL
            kind: Literal["full", "failing"] = "full" if is_full else "failing"
            return Trouble(kind, error.strerror or str(error))
        return Trouble()

    def begin_unjournaled(self, now: float) -> bool:
        """Log that this run works from now on, and return whether it may.

        The ledger awaits the run before, and reads this entry ahead of any that closes that one.
        So no report is complete without this run, though no loader has heard of it.
        """
        self._through = now
        self._append(Entry(now, through=now))
        return not self.log.errors.keys() - HARMLESS

    def serves(self, run: int, name: str, since: float) -> None:
        """Have the ledger await a gateway's run. The one before it may have closed its own log."""
        self._append(Entry(0, gateways=((run, name, since),)))

    def assigned(self, assignment: Assignment) -> None:
        """Describe each placement that may have rows, for the ledger to name hosts and models."""
        rings = {}
        for each in assignment.loads:
            self._models[each.load.generation] = each.load.plan.name
            for ring in each.load.plan.rings:
                ring_id = each.load.ring_id(ring.name)
                if each.states[ring.name].has_stages:
                    rings[ring_id] = ring
                if outgoing := each.outgoing.get(ring.name):
                    rings[replace(ring_id, placement=ring_id.placement - 1)] = outgoing
        if news := tuple(each for each in rings.items() if each[0] not in self._rings):
            self._describe(0, news)
        in_use = {reader.label.ring for reader in self._records.values()}
        self._rings = {k: v for k, v in self._rings.items() if k.unplaced in in_use} | rings

    def _describe(self, now: float, rings: Rings) -> None:
        models = {ring_id.generation: self._models[ring_id.generation] for ring_id, _ in rings}
        self._append(Entry(now, rings=rings, models=tuple(models.items())))

    def watch(self, now: float, reader: RecordReader) -> None:
        """Log a new record's rows from now on."""
        if not self._records and now > self._through:
            self._through = now
            self._append(Entry(now, through=now))
        self._open.add(reader.path)
        self._records[reader.path] = reader
        self._begin_copies()

    def _begin_copies(self) -> None:
        for path in sorted(self._open - self.copies.keys()):
            with suppress(OSError):  # It is tried again in each round.
                name = self._copy_path(self._run, path.suffix[1:])
                self.copies[path] = RecordCopy(name, self._records[path])
                if self._has_threads:
                    self.copies[path].start()

    def close_record(self, path: Path) -> None:
        """Nothing will write to the record again."""
        self._open.discard(path)
        # A stage that fails at every start must not pile up records.
        if (reader := self._records.get(path)) and not reader.ever_used:
            self._release(path)

    def _release(self, path: Path) -> None:
        if copy := self.copies.pop(path, None):
            copy.close()
            with suppress(OSError):
                copy.path.unlink()
        self._records.pop(path).close()
        self._inherited.discard(path)
        roster.strike(path)

    def deliver(
        self, now: float, deliveries: Sequence[Delivery], left_by: int = 0, *, lost: bool = False
    ) -> None:
        """`lost`: there were more, for which the node had no room."""
        for at in range(0, len(deliveries), AT_ONCE):
            for some in _by_size(tuple(deliveries[at : at + AT_ONCE])):
                self._append(Entry(now, some, left_by=left_by, follows_a_loss=lost))

    def _append(self, entry: Entry) -> None:
        if entry.through and (self._closing or not self._has_inherited):
            entry = replace(entry, is_closing=True)
        if not self._has_stopped:
            self.log.append(entry)

    def checkpoint(
        self,
        now: float,
        asked: float,
        running: Sequence[Delivery],
        horizon: float = 0,
        *,
        last: bool = False,
    ) -> None:
        """`now` is 0 until a loader has told the time.

        `running` is a gateway's, as of now. So is `horizon`: it has no request under way that was
        born before that time, and admits none.
        """
        if self._has_stopped:  # Nothing more is logged, so the records are the next run's to read.
            self.collected = asked
            return
        self._look_back()
        self._begin_copies()
        if self.log.rotate(self.booked, now) and self._rings:
            self._describe(now, tuple(self._rings.items()))
        if self.clock_went_back and self._through > now + SKEW_S:
            self._through, self.collected = now - 2 * STEP_S, 0
            self._append(Entry(now, through=self._through, rewinds=True))
        if not self._is_confirmed():
            return
        ended = [reader for reader in self._records.values() if self._has_ended(reader)]
        with self.log.trying("map"):
            windows = {reader: reader.windows() for reader in self._records.values()}
        if "map" in self.log.errors:
            return
        everything = last or asked > self.collected
        through = (now - STEP_S - self._run % SPREAD_S) // STEP_S * STEP_S
        if last or not (self._records or running or now < self._through + IDLE_S):
            through = now
        through = max(through, asked)
        before = math.inf if everything else through if through > self._through else -math.inf
        self._unconfirmed_from = self.log.end
        self._ended = ended
        for path, reader in self._records.items():
            left_by = self._closing[0].run if self._closing and path in self._inherited else 0
            began_before = math.inf if reader in ended else before
            for window in windows[reader]:
                if taken := reader.unlogged(window, began_before):
                    self._append(Entry(now, parts=taken.parts, left_by=left_by))
                    self._unconfirmed.append(taken)
        self.deliver(now, [each for each in running if each.began < before])
        closed = []
        if self._inherited <= {reader.path for reader in self._ended} and not self._untaken:
            closed, self._closing = self._closing, []
        if last and not (self._open or self._closing or self._untaken):
            closed.append(Closed(self._run, self.log.end, whole=True))
            self._has_closed = True
        if closed or everything or through > self._through:
            self._through = max(self._through, through)
            self._append(Entry(now, through=self._through, closed=tuple(closed), horizon=horizon))
        if self._has_inherited and not self._closing:
            self._closing_end = min(self._closing_end, self.log.end)
        self._unconfirmed_end = self.log.end
        self._has_stopped |= last
        self.collected = asked

    def confirm(self, synced: int | OSError) -> None:
        """Take the result of `log.sync`."""
        self.log.note_synced(synced)
        self._is_confirmed()
        if self._has_closed and self.log.synced == self.log.end:
            roster.remove(self._memory, self._run)
            self.stream_copy.remove()
        if self.log.synced >= self._closing_end and not self.log.lost_through:
            runs = [closed.run for closed in self.log.unclosed.values()]
            self.log.mark_closed()
            for run in runs:
                roster.remove(self._memory, run)
                with suppress(OSError):
                    streams.path_of(self._memory, run).unlink()
            if not self._has_swept:
                self._sweep()

    def _is_confirmed(self) -> bool:
        """Free the records' entries that the last checkpoint logged, if they are durable now."""
        if self.booked.get(self._run, 0) < self._unconfirmed_end:
            if self._unconfirmed_from < self.log.lost_through:
                self._unconfirmed, self._ended = [], []  # The next checkpoint logs them again.
            elif self._unconfirmed and self.log.synced < self._unconfirmed_end:
                return False
        for taken in self._unconfirmed:
            with suppress(OSError):
                taken.reader.confirm(taken)
        for reader in self._ended:
            if reader.path in self._records:
                self._release(reader.path)
        self._unconfirmed, self._ended = [], []
        return True

    def _has_ended(self, reader: RecordReader) -> bool:
        if reader.path in self._inherited:
            try:
                reader.mapping.lock()
            except BlockingIOError:
                return False
        return reader.path not in self._open

    def close(self) -> None:
        while self.copies:
            self.copies.popitem()[1].close()
        self.stream_copy.close()
        self.log.close()
        if self.roster:
            self.roster.close()
        for reader in self._records.values():
            reader.close()

    def take(self, booked: Booked) -> None:
        self.booked.update(booked.positions)

    def report(self) -> Report:
        """The next stretch that the ledger lacks. It is empty if there is none."""
        position = self.booked.get(self._run, 0)
        report = Report(self._run, position, position, position, [])
        errors = []
        with self.log.trying("read"):
            for run in self.log.owed(self.booked):
                try:
                    report = self.log.read(run, self.booked.get(run, 0))
                    break
                except OSError as error:
                    errors.append(error)
            if errors:
                raise errors[0]
        more = bool(self.log.owed({**self.booked, report.run: report.end}))
        return replace(report, collected=0 if more else self.collected, more=more)


def _if_readable(read: Callable[[], Iterable[T]]) -> list[T]:
    """Read a file that a run can be closed without. Only a passing error is raised, for a retry."""
    try:
        return list(read())
    except OSError as error:
        if error.errno in PASSING:
            raise
        log.warning("a spare file of the usage log cannot be read, and is left out: %s", error)
        return []


def _by_size(deliveries: tuple[Delivery, ...]) -> Iterator[tuple[Delivery, ...]]:
    if (half := len(deliveries) // 2) and len(msgspec.msgpack.encode(deliveries)) > ENTRY_BYTES:
        yield from _by_size(deliveries[:half])
        yield from _by_size(deliveries[half:])
    else:
        yield deliveries
