"""How a new agent gets what the keeper of the last one holds.

- A keeper listens at an address that follows from the user, the cluster and the host's name. Both
  sides talk only to their own user.
- A keeper whose agent has gone gives all its parcels to the first who connects, and exits. So
  stages are always forked from the code of the agent that starts them.
- The taker keeps the parcels only if they are from its own state folder and `MEMORY_FORMAT`.
  Otherwise it closes them, which kills the orphans. So does killing a keeper that does not answer.
- If the address is not to be had, as when a second agent runs under this name, the new keeper does
  not listen, and nothing outlives its agent.
"""

import hashlib
import os
import socket
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.host.keeper.messages import Hold, Parcel, receive, send
from ringserve.system.linux import Descriptor, is_readable, kill_pidfd, open_pidfd

MEMORY_FORMAT = 1
"""Raise it if a parcel's bytes change their meaning. An upgrade then reads the weights again."""
ANSWER_S = 2.0
MARK_FILE = "keeper"
"""An empty file in the state folder. A wiped or restored folder has another, or none."""
_CREDENTIALS = struct.Struct("iII")


def address(cluster_id: str, host: str) -> str:
    """It is abstract, and not a file, so that an agent on a wiped folder still finds it."""
    name = f"keeper/{os.geteuid()}/{cluster_id}/{host}"
    return f"\0ringserve/{hashlib.sha256(name.encode()).hexdigest()}"


def signature(state_dir: Path) -> str:
    """What two agents must have in common for one to adopt the other's stages."""
    mark = state_dir / MARK_FILE
    try:
        if not mark.exists():
            mark.touch(0o600)
        found = mark.stat()
    except OSError:  # The agent must come up on a broken disk, to say so.
        return os.urandom(16).hex()
    return f"memory-{MEMORY_FORMAT} {found.st_dev} {found.st_ino} {found.st_ctime_ns}"


def bind(where: str) -> socket.socket | None:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        listener.bind(where)
    except OSError:
        listener.close()
        return None
    return listener


def take_over(where: str, own_signature: str) -> list[Parcel]:
    """End the keeper at this address unless it has an agent, and return what can be adopted."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as channel, suppress(OSError):
        channel.settimeout(ANSWER_S)
        channel.connect(where)
        pid, user = _peer(channel)
        if user != os.geteuid():
            return []
        try:
            packets = list(iter(lambda: receive(channel), (b"", ())))
        except TimeoutError:
            # Not sooner: a keeper that answers may have exited before this process runs again.
            keeper = Descriptor(open_pidfd(pid))
            kill_pidfd(keeper.number)
            is_readable(keeper.number, ANSWER_S)
            return []
        if packets and packets[0][0] == msgspec.msgpack.encode(own_signature):
            decode = msgspec.msgpack.Decoder(Hold).decode
            return [Parcel(decode(label), descriptors) for label, descriptors in packets[1:]]
    return []


def hand_over(channel: socket.socket, own_signature: str, parcels: Iterable[Parcel]) -> bool:
    """Return whether the one who has connected now has everything."""
    if _peer(channel)[1] != os.geteuid():
        return False
    channel.settimeout(ANSWER_S)
    try:
        send(channel, own_signature)
        for parcel in parcels:
            send(channel, *parcel)
    except OSError:
        return False
    return True


def _peer(channel: socket.socket) -> tuple[int, int]:
    found = channel.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    pid, user, _ = _CREDENTIALS.unpack(found)
    return pid, user
