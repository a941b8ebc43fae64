"""v1 is a day old, and one shard of v2 has arrived. Two equal mirrors serve that in turn.

They were synced 2 s apart. With --etags they give the same times, and only their ETags differ.
With --reload, v1 was loaded from there, and both mirrors have since been synced again.
--control has one server.
"""

import itertools
import os
import shutil
import sys
import time
from email.utils import formatdate

import rig as rigs
import serving
import sources

FIRST = "model-00001-of-00002.safetensors"


def scenario(rig):
    releases = [sources.llama(rig, f"v{seed}", seed, shards=2) for seed in (1, 2)]
    answers = [serving.reference(rig, each) for each in releases]
    folder = shutil.copytree(releases[0], rig.root / "models/chat")
    for path in folder.iterdir():
        os.utime(path, (time.time() - 86400,) * 2)
    web, turns = sources.server(rig), {}
    reply = web.RequestHandlerClass.reply

    def dated(request, status, body=b"", headers=None):
        if headers:
            turn = turns.setdefault(request.path, itertools.cycle((0, 1)))
            mirror = 0 if rigs.CONTROL else next(turn)
            stat = (folder.parent / request.path[1:]).stat()
            written = int(stat.st_mtime) + 2 * mirror * ("--etags" not in sys.argv)
            headers["Last-Modified"] = formatdate(written, usegmt=True)
            headers["ETag"] = f'"{stat.st_ino + mirror:x}-{stat.st_size:x}-{written:x}"'
        reply(request, status, body, headers)

    web.RequestHandlerClass.reply = dated
    plan = serving.plan(rig, f"{web.url}/chat")
    rig.boot()
    if "--reload" in sys.argv:
        rig.run("load", plan)
        time.sleep(2)
        for path in folder.iterdir():
            path.touch()
        time.sleep(65)
    shutil.copy(releases[1] / FIRST, folder)
    done = rig.run("load", plan, check=False)
    if done.returncode:
        assert "partly uploaded" in done.stderr, done.stderr
        return False, done.stderr.strip()
    return serving.served(rig) not in answers, "load exited 0, and the answers are no release's"


rigs.main(scenario)
