#!/usr/bin/env python3
"""A slow source breaks each connection after 21 s, or with --hang goes silent once in mid-file. The load must complete."""

import re
import sys
import time

from rig import CONTROL, main
from scene import boot_apart, model, plan, publish, tell, web


def scenario(rig):
    boot_apart(rig, ["h1", "h2"])
    server, hung = web(rig), []
    publish(rig, model(rig, 1, layer_mb=4))

    def hook(request):
        asked = re.match(r"bytes=(\d+)-(\d+)", request.headers.get("Range", ""))
        first, last = map(int, asked.groups()) if asked else (0, 0)
        if CONTROL or last - first < 100_000:
            return 0
        data = (rig.root / "models" / request.path.lstrip("/")).read_bytes()
        print(f"{time.monotonic() - began:.0f} s: {first}-{last}")
        request.send_response(206)
        request.send_header("Content-Range", f"bytes {first}-{last}/{len(data)}")
        request.send_header("Content-Length", str(last - first + 1))
        request.end_headers()
        start, hangs = time.monotonic(), "--hang" in sys.argv
        for at in range(first, last + 1, 40_000):
            request.wfile.write(data[at : min(at + 40_000, last + 1)])
            time.sleep(0.05 if hangs else 0.5)
            if hangs and at > first + 2_000_000 and not hung:
                hung.append(time.sleep(0))
                time.sleep(100)
            if time.monotonic() - start > 21:
                break
        request.close_connection = True
        raise OSError

    server.hook, began = hook, time.monotonic()
    done = tell(rig, "load", plan(rig, "plan", f"{server.url}/v1", {"east": ["h1", "h2"]}), timeout=240)
    return bool(done.returncode), f"the load exits with {done.returncode} after {done.seconds:.0f} s"


main(scenario)
