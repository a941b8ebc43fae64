"""A shard is damaged once on its way from a bucket, and Ctrl-C ends that `load` before the last
shard is in. The bucket is sound, with MD5 ETags. The operator runs `load` again.

With --outage the bucket's 503s end the first `load`. With --control nothing interrupts it.
"""

import hashlib
import signal
import sys
import threading
import time

import rig as rigs
import serving
import sources

FIRST, LAST = (f"model-0000{n}-of-00002.safetensors" for n in (1, 2))


def scenario(rig):
    folder = sources.llama(rig, "bucket", 1, shards=2)
    expected = serving.reference(rig, folder)
    web, damaged, free = sources.server(rig), threading.Event(), threading.Event()
    reply = web.RequestHandlerClass.reply

    def as_bucket(request, status, body=b"", headers=None):
        name = request.path.rpartition("/")[2]
        if headers:
            headers["ETag"] = f'"{hashlib.md5((folder / name).read_bytes()).hexdigest()}"'
            headers["Last-Modified"] = "Mon, 04 Jan 2021 10:00:00 GMT"
        if (request.command, name) == ("GET", FIRST) and not damaged.is_set():
            body = body[:-1001] + bytes([body[-1001] ^ 128]) + body[-1000:]
            damaged.set()
        reply(request, status, body, headers)

    def hold(request):
        if request.command == "GET" and request.path.endswith(LAST) and not free.is_set():
            if "--outage" in sys.argv:
                return 503
            free.wait(4)
        return 0

    web.RequestHandlerClass.reply, web.hook = as_bucket, hold
    rig.env |= {"AWS_ENDPOINT_URL": web.url, "AWS_REGION": "us-east-1"}
    rig.env |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
    rig.env |= {"AWS_EC2_METADATA_DISABLED": "true", "RINGSERVE_CACHE": str(rig.root / "cache")}
    plan = serving.plan(rig, "s3://bucket")
    if "--outage" in sys.argv:
        plan.write_text(plan.read_text() + "[reload]\nplace_s = 15\n")
    rig.boot()
    first = rig.spawn("first", [rig.exe, "load", plan, "--cluster", rig.cluster])
    assert damaged.wait(30), rig.log("first")
    time.sleep(1)
    if not (rigs.CONTROL or "--outage" in sys.argv):
        first.send_signal(signal.SIGINT)
    print("first load:", first.wait(90), rig.log("first").strip()[-200:])
    free.set()
    done = rig.run("load", plan, check=False)
    if done.returncode:
        return True, f"a sound bucket does not load: {done.stderr.strip()[-400:]}"
    is_wrong = serving.served(rig) != expected
    return is_wrong, f"load exited 0, and the answers are {'not ' * is_wrong}the bucket's"


rigs.main(scenario)
