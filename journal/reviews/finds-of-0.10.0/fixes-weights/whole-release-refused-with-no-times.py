"""Every file of a release is written anew, and one shard's bytes are as before.

Two equal mirrors, synced 2 s apart, serve it in turn. With --timeless one server sends no
Last-Modified. --control has one server that gives the files' times.
"""

import itertools
import sys
import time
from email.utils import formatdate

import rig as rigs
import serving
import sources


def tune(tensors):
    tensors["lm_head.weight"].reverse()


def scenario(rig):
    folder = sources.llama(rig, "chat", 1, shards=2)
    web, turns = sources.server(rig), {}
    reply = web.RequestHandlerClass.reply

    def dated(request, status, body=b"", headers=None):
        if headers and "--timeless" not in sys.argv:
            lag = (
                0 if rigs.CONTROL else next(turns.setdefault(request.path, itertools.cycle((0, 2))))
            )
            written = (folder.parent / request.path[1:]).stat().st_mtime
            headers["Last-Modified"] = formatdate(written + lag, usegmt=True)
        reply(request, status, body, headers)

    web.RequestHandlerClass.reply = dated
    plan = serving.plan(rig, f"{web.url}/chat")
    rig.boot()
    rig.run("load", plan)
    time.sleep(2)
    new = serving.reference(rig, sources.llama(rig, "chat", 1, shards=2, change=tune))
    for _ in range(2):
        time.sleep(2)
        if not (done := rig.run("load", plan, check=False)).returncode:
            assert serving.served(rig) == new
            return False, "the new release serves"
        assert "partly uploaded" in done.stderr, done.stderr
        for path in folder.iterdir():  # As the message advises.
            path.touch()
    return True, f"refused, also after `touch`: {done.stderr.strip()}"


rigs.main(scenario)
