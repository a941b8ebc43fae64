"""All three members' disks have 14 MiB free, as when they fill at the same pace. They still take writes.
--control leaves 40 MiB. Needs root and etcd."""
import shutil, time, uuid
from rig import CONTROL, main
from stores import MACHINES, Store, attempt, boot, isolate, sh


def scenario(rig):
    def disk(path):
        sh(f"mount -t tmpfs -o size=400m,mode=755 tmpfs {path}")
        rig.cleanups.append(lambda: sh(f"umount -l {path}"))

    store = Store(rig, disk)
    boot(rig, store.url, loaders=("l1",))
    rig.run("load", rig.plan("a", 1))
    for path in map(store.disk, MACHINES):
        sh(f"fallocate -l {shutil.disk_usage(path).free - ((40 if CONTROL else 14) << 20)} {path}/filler")
    began = time.monotonic()
    while time.monotonic() < began + 60:
        status = rig.ask(headers={"Idempotency-Key": uuid.uuid4().hex})[0]
        left = [m for m in MACHINES if "stalled or full" in rig.log(f"postgres-{m}")]
        print(round(time.monotonic() - began), status, left, store.view(), flush=True)
        time.sleep(2)
    code = attempt(rig, "unload", 1, seconds=8)[0]
    return status != 200 and code != 0, f"key={status}, unload={code}, members that left: {left}, {store.view()}"


isolate()
main(scenario)
