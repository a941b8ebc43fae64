"""A back end, registered by entry point, that crashes on token 666 or at position 3000, and traffic beside it."""

import collections, json, threading, time

from rig import Broken, post
from scene import model, start_loader

PLUG_IN = """
import os, resource, signal
from msgspec.structs import replace
from ringserve.backends.stand_in.backend import StandIn, StandInSlice

class Crashing(StandInSlice):
    def _compute(self, table, rows):
        token, position = table["token"], table["position"]
        if (self._last and ((token == 666) | (position == 3000)).any()) or (self._embed is not None and (token == 667).any()):
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            with open(os.path.join(os.path.dirname(__file__), "crashes"), "a") as file:
                file.write("x")
            os.kill(os.getpid(), signal.SIGSEGV)
        return super()._compute(table, rows)

class Outside(StandIn):
    def pin(self, folder, settings):
        return replace(super().pin(folder, settings), backend="outside")

    def open_slice(self, *arguments, **keywords):
        opened = super().open_slice(*arguments, **keywords)
        opened.__class__ = Crashing
        return opened
"""


def boot(rig, rings, standby=(), hosts=("h1", "h2", "h3", "h4"), tables=""):
    from scene import plan

    (info := rig.root / "plug-in" / "outside-1.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: outside\nVersion: 1\n")
    (info / "entry_points.txt").write_text("[ringserve.backends]\noutside = outside:Outside\n")
    (info.parent / "outside.py").write_text(PLUG_IN)
    (info.parent / "crashes").write_text("")
    rig.env["PYTHONPATH"] = str(info.parent)
    config = (folder := model(rig, 1)) / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"model_type": "outside"}))
    start_loader(rig)
    for name in hosts:
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(len(hosts) + 1)
    rig.run("load", path := plan(rig, "plan", folder, rings, "[stand_in]\nbatch_ms = 3\n" + tables, standby=standby))
    return path


def crashes(rig):
    return (rig.root / "plug-in" / "crashes").stat().st_size


def ask(rig, timeout=60, headers=None, **fields):
    """The texts, or else what went wrong."""
    try:
        status, j = post(rig.addresses["gw1"], {"model": "m", "ignore_eos": True, **fields}, headers, timeout=timeout)
    except OSError as error:
        return type(error).__name__
    return f"{status} {j['error']['code']}: {j['error']['message'][:70]}" if "error" in j else [c["text"] for c in j["choices"]]


class Others:
    def __init__(self, rig, count=8):
        self.seen, self.going = collections.Counter(), True
        bodies = [dict(prompt=[1, 2, 3 + i] * 20, max_tokens=100) for i in range(count)]
        right = [ask(rig, **body) for body in bodies]
        if not all(isinstance(each, list) for each in right):
            raise Broken(right)

        def client(i):
            while self.going:
                got = ask(rig, **bodies[i])
                self.seen["ok" if got == right[i] else got if isinstance(got, str) else "WRONG"] += 1
                time.sleep(0.5 * isinstance(got, str))

        for i in range(count):
            threading.Thread(target=client, args=[i], daemon=True).start()
