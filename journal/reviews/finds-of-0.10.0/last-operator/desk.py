"""A link to the loader that can be cut, and the operator's steps for usage."""

import contextlib
import shutil
import socket
import threading
import time

from rig import Broken


class Relay:
    """Forwards one loopback port to another. While `cut`, it closes every connection."""

    def __init__(self, rig, name, target):
        self.address, self.target = rig.address(name), target
        self.is_cut, self.open = False, []
        self.server = socket.create_server(
            ("127.0.0.1", int(self.address.split(":")[1]))
        )
        rig.cleanups.append(self.server.close)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self.server.accept()
                try:
                    if self.is_cut:
                        raise OSError
                    far = socket.create_connection(
                        ("127.0.0.1", int(self.target.split(":")[1]))
                    )
                except OSError:
                    near.close()
                    continue
                self.open += near, far
                for pair in (near, far), (far, near):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for end in self.open:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def heal(self):
        self.is_cut = False


def behind_relay(rig, name="far"):
    """A relay to the loader, and a copy of the cluster folder that names it."""
    relay = Relay(rig, f"relay-{name}", rig.address("loader"))
    folder = rig.root / f"cluster-{name}"
    shutil.copytree(rig.cluster, folder)
    for path in folder.glob("cluster.*"):
        path.write_text(path.read_text().replace(relay.target, relay.address))
    return relay, folder


def accept_all(rig):
    """Accept every gap, and return their causes."""
    gaps = [gap for gap in rig.json("usage")["gap_details"] if not gap.get("accepted")]
    for gap in gaps:
        rig.run("usage", "--accept", gap["id"])
    return [gap["cause"] for gap in gaps]


def tokens(rig, gateway, count, tag):
    """Ask `count` times, and return the completion tokens that the client got."""
    total = 0
    for number in range(count):
        status, body = rig.ask(gateway, prompt=f"{number} {tag}")
        if status != 200:
            raise Broken(f"{gateway} gave {status}: {body}")
        total += body["usage"]["completion_tokens"]
    return total


def moment():
    time.sleep(1)
    now = time.time()
    time.sleep(1)
    return f"{now:.3f}"


def add_ring(plan, name, host):
    with plan.open("a") as file:
        file.write(
            f'[[rings]]\nname = "{name}"\nstages = [{{ host = "{host}", layers = "0-7" }}]\n'
        )
    return plan
