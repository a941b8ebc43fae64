"""The log's disks, the leader's lease, and the confirmed log that every leader must continue.

The loader's disk is put back or emptied only while every node's copy is sound, and the other way
round. An old disk of the loader may also coincide with one empty copy. Within that rule, no
confirmed record may ever be lost. Only `lose` breaks the rule. A copy that `forget` or `recover`
has given up is old until it is deleted or has caught up.
"""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from ringserve.loader.journal import records, stored
from ringserve.loader.journal.state import State
from ringserve.log.disk import Extent
from ringserve.log.election import Lead
from ringserve.log.holders import LOADER, Holders
from ringserve.log.records import Record, Row
from ringserve.proof.history import Fault, LoadCommand
from ringserve.proof.simulator.copies import EMPTY, Copy, Image, hold
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Action, Process
from ringserve.protocol.cluster import Role
from ringserve.protocol.control import BY_LOADER, Load
from ringserve.protocol.marks import Mark
from ringserve.protocol.operator import Answer, Event

Snapshot = tuple[tuple[Record, ...], dict[str, Image]]
"""The confirmed records at one instant, and each machine's disk."""


def image_of(log: tuple[Record, ...]) -> Image:
    """As `init` and `backup` write it."""
    extent = Extent(len(log), len(log), is_whole=True) if log else Extent()
    return extent, tuple(record.row() for record in log)


class Store:
    def __init__(self, site: Site) -> None:
        self._site, self._world = site, site.world
        self.disk = Copy(site.world, LOADER)
        """A lone loader's file, or the database that two loaders share."""
        self.disks = {LOADER: self.disk}
        self.machines = {LOADER: LOADER}
        """For each name of a holder, the newest machine to have it."""
        self.turn = Lead(0, 0, "")
        self.memos: dict[str, Mark] = {}
        self.pending: dict[str, list[Event]] = defaultdict(list)
        """The unloads and forgets that each loader keeps beside the log."""
        self.unloaded_alone: dict[int, float] = {}
        """When a loader first unloaded each generation with no copy, even if it never answered."""
        self.is_backup = False
        self.is_lost = False
        """Confirmed records are gone with every copy, and no `recover` has come since."""
        self.key_losses: list[Fault] = []
        """Losses of idempotency keys. They excuse a second answer once waived, or if unnoticed."""
        self.names: dict[int, str] = {}
        """The model's name for each generation that was ever confirmed."""
        self._went_to_first = False
        self.forgets = 0
        """How many `forget` commands are under way."""
        self.synced = 0
        """The journal's sequence on the loader's disk."""
        self.on_write: list[Callable[[records.Record], object]] = []
        """Called as each entry of the journal is confirmed, before the loader's core hears that."""
        self.written_at = 0.0
        """When the newest confirmed entry first reached the loader's disk."""
        self._first_written_at: dict[bytes, float] = {}
        self.on_loss: list[Action] = []
        self.on_asked: list[Callable[[list[str]], object]] = []
        """Called with the loaders whose `pending` a new leader has."""
        self.on_handed: list[Callable[[int, float, Answer], object]] = []
        """Called with a generation whose unload a standby has passed on, when, and the answer."""
        self._hurt: dict[str, int] = {}
        """The holders whose copies are old or empty, and the log's length at the time."""
        first = Record().followed_by(0, "log", b"")
        self._written = {first.digest: first}
        self._proposed = Holders.of(first)
        self._restart((first,))
        self.disk.image = self.first_image = image_of((first,))
        self.disk.on_row = self._note_row

    def _restart(self, log: tuple[Record, ...]) -> None:
        self.log: list[Record] = []
        self.state = State()
        self.entries: list[records.Record] = []
        self.ends: dict[int, int] = {}
        """The last index of each of the journal's terms."""
        for record in log:
            self._add(record, lambda entry: None)

    def add_holder(self, node: Process, role: Role, name: str) -> None:
        site, machine = self._site, node.machine
        self.machines[f"{role} {name}"] = machine
        copy = self.disks.setdefault(machine, Copy(site.world, machine))
        hold(site.network, node, site.loaders, site.hello(role, name, 0, "copy"), copy)

    def _note_row(self, row: Row) -> None:
        record = row.record()
        self._written[record.digest] = record
        self._first_written_at.setdefault(record.digest, self._world.now)
        if record.stream == "log":
            self._proposed = Holders.of(record)
        elif record.stream == "journal":
            self.synced = stored.decode(record.payload)[-1].sequence

    def confirm(self, digest: bytes) -> None:
        """Check and record a leader's claim that this record, and all before it, are confirmed."""
        chain = [self._written[digest]]
        while chain[-1].index > max(1, len(self.log)):
            chain.append(self._written[chain[-1].previous])
        if self.log:
            record = chain.pop()
            ours = self.log[record.index - 1]
            self._world.require(record == ours, f"confirmed record {ours.index} is lost")
        for record in reversed(chain):
            self.written_at = self._first_written_at[record.digest]
            self._add(record, self._journaled)

    def _add(self, record: Record, notify: Callable[[records.Record], None]) -> None:
        self.log.append(record)
        if record.stream == "log":
            self.holders = Holders.of(record)
        for entry in stored.decode(record.payload) if record.stream == "journal" else ():
            self.state.apply(entry)
            self.entries.append(entry.record)
            notify(entry.record)
        self.ends[self.state.term] = record.index

    def _journaled(self, record: records.Record) -> None:
        self._world.note(f"journal {self.state.sequence}: {str(record)[:160]}")
        self._site.limits.journaled(record)
        if isinstance(record, records.LoadSaved):
            self._note_load(record.load)
        for notify in self.on_write:
            notify(record)

    def _note_load(self, load: Load) -> None:
        """No operator is told of a load that the loader makes, but the checker must know of it."""
        self._site.saved[load.load_id], self.names[load.generation] = load, load.plan.name
        if load.by == BY_LOADER:
            self._world.reached["good weights loaded again"] += 1
            now, plan, number = self._world.now, load.plan, load.generation
            name = self._site.model(plan.name)
            command = LoadCommand(now, now, plan.model, plan.rings, number, False, name=name)
            self._world.history.append(replace(command, rolls_back=load.rolls_back))

    def snapshot(self) -> Snapshot:
        return tuple(self.log), {machine: copy.image for machine, copy in self.disks.items()}

    def copy_of(self, holder: str) -> Copy:
        return self.disks[self.machines[holder]]

    @property
    def looks_new(self) -> bool:
        """Whether the loader's disk is as `init` left it. With blank nodes, that looks new."""
        return LOADER in self.unsound() and self._went_to_first

    def hurt(self, holder: str, image: Image | None = None) -> None:
        """Replace a holder's disk with `image`. With no image, only declare its copy lost."""
        self._hurt[holder] = len(self.log)
        if holder == LOADER:
            self._went_to_first = image is self.first_image
        if image:
            self.copy_of(holder).image = image

    def unsound(self) -> list[str]:
        """The holders whose copies have yet to catch up."""
        needed = {LOADER} | self.holders.named | self._proposed.named
        for holder, length in list(self._hurt.items()):
            extent = self.copy_of(holder).extent()
            is_free = not (holder in needed or extent.last) and len(self.log) > length
            if is_free or (extent.is_whole and extent.confirmed > length):
                del self._hurt[holder]
        return list(self._hurt)

    def lose(self, log: tuple[Record, ...], images: dict[str, Image]) -> None:
        """Every disk goes back or is emptied at once."""
        self.is_lost = True
        for machine, copy in self.disks.items():
            copy.image = images.get(machine, EMPTY)
        self._restart(log)
        self._hurt = dict.fromkeys(self.machines, len(log))
        self._site.limits.journal_put_back(self.entries)
        for notify in self.on_loss:
            notify()
