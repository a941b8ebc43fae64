"""The agent's event loop: feeds events to the core, and carries out its instructions at once.

No `await` lies between an event and its instructions, so what the fence checked is still true.
"""

import asyncio
import itertools
import logging
import os
import signal
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, assert_never

import msgspec
from msgspec.structs import replace

from ringserve.host.agent import instructions as do
from ringserve.host.agent.children import Children
from ringserve.host.agent.core import TICK_S, AgentCore
from ringserve.host.agent.data_plane import DataPlane
from ringserve.host.agent.keeping import Keeping
from ringserve.host.agent.link import Transmit
from ringserve.host.agent.mail import Mail
from ringserve.host.agent.stages import Stages
from ringserve.host.agent.verify import verify
from ringserve.host.health.starvation import Starvation
from ringserve.host.keeper.messages import Parcel
from ringserve.host.memory.tiers import HostMemory, held_bytes
from ringserve.host.mirror.feed import CopyBlocks, MirrorTo
from ringserve.host.mirror.shell import Mirrors
from ringserve.host.stage.flags import ReadyFlags
from ringserve.host.stage.messages import MoveWeights
from ringserve.log.holder import Holder
from ringserve.protocol import memo_file
from ringserve.protocol.control import (
    AgentStatus,
    Assignment,
    Current,
    Hold,
    Join,
    LoaderToAgent,
    Verify,
)
from ringserve.protocol.fence import written_name
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link, serve
from ringserve.protocol.memo import ASK_FIRST_S, Memos
from ringserve.protocol.redial import stay_with_loader
from ringserve.protocol.sessions import GatewayToHead
from ringserve.protocol.state_file import StateFile
from ringserve.protocol.usage import Delivered, Unjournaled
from ringserve.protocol.weights import Shares
from ringserve.system import clock, host_memory, processor
from ringserve.system.linux import memory_file
from ringserve.usage.reporter import Reporter
from ringserve.weights.courier import Courier

LAST_WORD_S = 0.005
"""The event loop writes what is sent only on a later turn."""
SHUT_DOWN_S = 3.0
TURN_S = 0.005
"""How long one gateway's messages may keep the event loop."""
_FROM_LOADER = msgspec.msgpack.Decoder(LoaderToAgent)
_FROM_GATEWAY = msgspec.msgpack.Decoder(GatewayToHead | Delivered | Unjournaled)
log = logging.getLogger(__name__)


async def run(
    identity: Identity,
    listener: socket.socket,
    address: str,
    state_dir: Path,
    courier: Courier,
    children: Children,
    inherited: list[Parcel],
    stop: asyncio.Event,
) -> None:
    asyncio.get_running_loop().set_exception_handler(_fail_hard)
    # To its stages and to the next agent, this end is a crash like any other.
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, os._exit, 0)
    state = StateFile(state_dir, identity.cluster.id)
    core = AgentCore(identity.name, identity.incarnation, state.read())
    reporter = Reporter(identity, state_dir)
    holder = Holder(identity, state_dir)
    async with asyncio.TaskGroup() as tasks:
        helpers = children, reporter, courier
        shell = Shell(identity, address, core, state, tasks, *helpers, inherited)
        inherited.clear()  # Or this list would keep the memory.
        tasks.create_task(shell.go_on_alone())
        ticking = tasks.create_task(shell.tick())
        for work in (
            serve(
                identity,
                listener,
                shell.converse,
                take_rows=shell.data_plane.take,
                take_weights=courier.take,
            ),
            stay_with_loader(identity, "control", shell.obey, shell.name_taken),
            state.run(shell.stored),
            state.store_marks(),
            shell.data_plane.run(),
            children.run(),
            courier.run(shell.start_weights_helper),
            reporter.run(),
            holder.run(),
        ):
            tasks.create_task(work)
        log.info("listening on %s", address)
        await stop.wait()
        ticking.cancel()  # A tick would start the stages again.
        with suppress(OSError):
            last_steps = asyncio.gather(shell.shut_down(), holder.hand_over())
            await asyncio.wait_for(last_steps, SHUT_DOWN_S)
        os._exit(0)  # An agent is built to be killed, so nothing else needs an orderly end.


def _fail_hard(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A core that has raised may be half-way through a change, so it must not go on."""
    error = context.get("exception")
    log.error("%s", context["message"], exc_info=error)
    if "handle" in context or "callback" in context["message"]:
        logging.shutdown()  # The line is only queued so far.
        os._exit(1)


class Shell:
    """One agent's I/O."""

    def __init__(
        self,
        identity: Identity,
        address: str,
        core: AgentCore,
        state: StateFile,
        tasks: asyncio.TaskGroup,
        children: Children,
        reporter: Reporter,
        courier: Courier,
        inherited: Sequence[Parcel],
    ) -> None:
        self._address = address
        self._core = core
        self._flags = ReadyFlags(memory_file("ringserve-flags"))
        self._mail = mail = Mail()
        self.data_plane = DataPlane(identity, core, self._drain, self._flags, tasks, mail)
        self._reporter = reporter
        self._children = children
        self._courier = courier
        courier.changed = self._weights_changed
        self._keeping = Keeping(identity.name, children, courier, inherited, self._send_status)
        self.stages = Stages(
            identity,
            core,
            self._drain,
            tasks,
            self._keeping,
            reporter,
            courier,
            self._flags,
            self.data_plane,
        )
        self._mirrors = Mirrors(identity, core, self.stages, children, self.data_plane.door, tasks)
        core.use_memory(HostMemory(host_memory.available_and_total, self._staged_bytes))
        self._loader: Link | None = None
        memo = self._keeping.memo
        self._memos = Memos(memo_file.contents(memo), partial(memo_file.overwrite, memo))
        self._memos.take_over(core.known, clock.now(), reporter.begin_unjournaled)
        self._starvation = Starvation()
        self._gateways: dict[int, Link] = {}
        self._gateway_numbers = itertools.count()
        self._state = state
        self._tasks = tasks
        self._verify = partial(verify, identity=identity, children=children, courier=courier)

    async def go_on_alone(self) -> None:
        """Begin where the last agent stopped, unless a loader has answered by then."""
        stored = self._core.known
        await asyncio.sleep(ASK_FIRST_S)
        if self._core.known is stored and (known := self._memos.memo.known):
            self._courier.assign(self._memos.memo.shares)
            self._reporter.assigned(known)
            self._core.assign(known, clock.now())
            self._drain()

    async def tick(self) -> None:
        while True:
            self._mail.collect()
            self._note_waits()
            self._core.tick(clock.now())
            self._drain()
            self.stages.tick()
            await asyncio.sleep(TICK_S)

    def _note_waits(self) -> None:
        for ring in self._core.rings.values():
            for stage in ring.stages.values():
                if stage.pid:
                    is_runnable = stage.is_silent and processor.is_runnable(stage.pid)
                    stage.scheduled(processor.ran_s(stage.pid), is_runnable)
                    if stage.is_nearly_hung and processor.is_stopped(stage.pid):
                        log.warning("stage process %d was stopped; continuing it", stage.pid)
                        processor.resume(stage.pid)
                        stage.was_continued()

    async def shut_down(self) -> None:
        """Leave no process, and then mark the stages' usage as whole."""
        self.stages.stopping = True
        self._keeping.close()
        self._send_status()  # No drain need wait for this host.
        await self._children.kill_all()
        await self._reporter.flush()
        await asyncio.sleep(LAST_WORD_S)

    def name_taken(self) -> None:
        self._core.name_taken(clock.now())
        self._drain()
        self._memos.note(None)

    async def start_weights_helper(self, descriptors: list[int]) -> Callable[[], None]:
        """The courier learns of its end from those descriptors."""
        if self.stages.stopping:
            raise OSError("the agent is stopping")
        child = self._children.spawn(
            MoveWeights(), descriptors, lambda pid: None, lambda said: None, lambda: None
        )
        return child.kill

    def _weights_changed(self) -> None:
        if not self.stages.stopping:
            self._keeping.tick()
            self._send_status()

    def _send_status(self) -> None:
        self._core.send_status(clock.now())
        self._drain()

    def _with_memory(self, status: AgentStatus) -> AgentStatus:
        shelf = self._keeping.shelf
        host_bytes = status.host_bytes + self._staged_bytes()
        status = replace(status, stopping=self.stages.stopping, fetching=self._courier.stock.status)
        status = replace(status, disk_stalled_s=self._reporter.stalled_s)
        starved = self._starvation.observe(*processor.ran_and_waited_s(), clock.now())
        return replace(status, staged=shelf.status, host_bytes=host_bytes, starved=starved)

    def _staged_bytes(self) -> int:
        return self._keeping.shelf.host_bytes + self._mirrors.images.counted_bytes

    def stored(self, known: Assignment, problem: str) -> None:
        self._core.stored(known.sequence, problem, clock.now())
        self._drain()

    async def obey(self, link: Link) -> None:
        link.send(Join(self._address, self._core.known, self._state.mark))
        self._loader = link
        self._core.send_status(clock.now())
        self._drain()
        while True:
            message = await link.receive(_FROM_LOADER)
            self._memos.heard(message, clock.now())
            if isinstance(message, Assignment):
                self._reporter.assigned(message)
                self._core.assign(message, clock.now())
            elif isinstance(message, Current):
                self._core.current(message.asked_at, clock.now())
                self._state.keep_mark(message.mark)
            elif isinstance(message, Shares):
                self._courier.assign(message)
            elif isinstance(message, Hold):
                self._core.held(message.notices, clock.now())
            else:
                self._tasks.create_task(self._answer(message, link))
            self._drain()

    async def _answer(self, question: Verify, link: Link) -> None:
        answer = await self._verify(question)
        if self.stages.stopping:
            return  # It has killed the check itself, which says nothing of the weights.
        tiers = (each.tier for ring in self._core.rings.values() for each in ring.stages.values())
        lent_bytes = held_bytes([each for each in tiers if not each.size.is_counted])
        answer = replace(answer, available_bytes=answer.available_bytes + lent_bytes)
        # Only now, since reading the weights could slow the links.
        timed = {host: address for host, address in question.dial.items() if host in question.time}
        link.send(replace(answer, speeds=await self.data_plane.time_links(timed)))

    async def converse(self, link: Link) -> None:
        if link.peer.purpose in ("ring", "rows"):
            await self.data_plane.converse(link)
        elif link.peer.purpose == "sessions":
            await self._serve_gateway(link)
        elif link.peer.purpose == "mirror":
            await self._mirrors.receive(link)

    async def _serve_gateway(self, link: Link) -> None:
        number = next(self._gateway_numbers)
        self._gateways[number] = link
        self._core.gateway_joined(number, yielded_at := clock.now())
        try:
            while True:
                self._drain()
                # Reading a backlog never waits, so it would shut out pulses, heartbeats and steps.
                if clock.now() - yielded_at > TURN_S:
                    await asyncio.sleep(0)
                    yielded_at = clock.now()
                message = await link.receive(_FROM_GATEWAY)
                if isinstance(message, Delivered):
                    self._reporter.add(message.delivery)
                elif isinstance(message, Unjournaled):
                    self._reporter.serves(link.peer.incarnation, link.peer.name, message.since)
                else:
                    self._core.from_gateway(number, message, clock.now())
        finally:
            self._core.gateway_left(number)
            self._drain()
            del self._gateways[number]

    def _drain(self) -> None:
        orders = self._core.out[:]
        self._core.out.clear()
        for order in orders:
            self._carry_out(order)
        self._mail.listen(self._core.awaits_news)

    def _carry_out(self, order: do.Instruction) -> None:
        match order:
            case do.RunStep():
                self.stages.run(order)
            case do.Free():
                self.stages.pools[order.ring].free(order.buffer.index)
            case Transmit():
                self.data_plane.carry_out(order)
            case do.Fill(ring, buffer, table):
                pool = self.stages.pools[ring]
                buffer.index = pool.take(buffer.batch.rows, buffer.batch.lane)
                pool.write_table(buffer.index, buffer.batch.rows, table)
            case do.ToGateway():
                self._gateways[order.gateway].send(order.message)
            case do.RecordReturned():
                self._reporter.returned(order.ring, order.placement, order.tables)
            case do.ToPeer():
                self.data_plane.send(order.host, order.message)
            case do.WakeAt():
                asyncio.get_running_loop().call_later(order.time - clock.now(), self._wake)
            case do.SetLease():
                if leased := self.stages.pools.get(order.ring.unplaced):
                    leased.arena.lease_until = order.until
            case do.StopStep():
                order.background.stop_at(self._flags, 0)
            case do.VoidFlag():
                self._flags.void(order.flag)
            case do.ToLoader():
                if self._loader:
                    self._loader.send(self._with_memory(order.status))
            case do.Rejoin():
                if self._loader:
                    self._loader.send(Join(self._address, self._core.known))
            case do.Store():
                self._memos.note(order.known if order.is_in_force else None)
                self._state.keep(order.known)
                self.stages.assigned(order.known)
                self._mirrors.images.follow(order.known.staging)
            case MirrorTo() | CopyBlocks():
                self._mirrors.carry_out(order)
            case do.Connect():
                self.data_plane.connect(order.peers, order.row_peers, order.addresses)
            case do.CloseRing():
                self.stages.close_ring(order.ring)
            case do.StartStage():
                self.stages.start(order)
            case do.ResizeCache() | do.MoveBlocks():
                self.stages.tell(order)
            case do.KillStage():
                self.stages.kill(order.ring, order.index)
            case do.Log():
                fields = {
                    "generation": order.ring.generation,
                    "ring": written_name(order.ring.ring),
                }
                stage = {} if order.stage is None else {"stage": order.stage}
                log.info("%s", order.text, extra=fields | stage)
            case _:
                assert_never(order)

    def _wake(self) -> None:
        self._core.wake(clock.now())
        self._drain()
