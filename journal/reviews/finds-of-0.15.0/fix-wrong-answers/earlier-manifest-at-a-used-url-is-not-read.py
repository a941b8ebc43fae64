#!/usr/bin/env python3
"""weights.md: "If the cluster has loaded that manifest before, they hash every file of a web server".

nginx serves /v1 and /latest. v1 is loaded from /v1, and v2 from /latest. Then v1's folder is copied with its
manifest, v3's weights are written over it, and it is published as /latest. --control: it is published as /v3.
"""
import shutil
import time

import outside
import tiny
from rig import CONTROL, main

NGINX = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
server { listen %s; root www; } }"""


def scenario(rig):
    www, web = rig.root / "www", rig.address("web")
    (rig.root / "nginx.conf").write_text(NGINX % web)
    rig.spawn("nginx", [*outside.proxy("nginx"), "-p", rig.root, "-c", rig.root / "nginx.conf", "-e", "stderr"])
    rig.boot()
    made = {n: tiny.model(rig.root / f"v{n}", tiny.random_weights(n)) for n in (1, 2, 3)}
    for n in 1, 2:
        (made[n] / "ringserve-manifest.json").write_text(rig.run("plan", "manifest", tiny.plan(made[n]), cluster=False).stdout)

    def publish_and_load(name, folder, weights=None):
        shutil.rmtree(www / name, ignore_errors=True)
        shutil.copytree(folder, www / name, copy_function=shutil.copy)
        if weights:
            shutil.copy(weights / "model.safetensors", www / name)
        plan = rig.root / "web.toml"
        plan.write_text(tiny.plan(folder).read_text().replace(f'"{folder}"', f'"http://{web}/{name}"'))
        return rig.run("load", plan, check=not weights)

    publish_and_load("v1", made[1])
    first = rig.answer()
    publish_and_load("latest", made[2])
    time.sleep(1.1)
    done = publish_and_load("v3" if CONTROL else "latest", made[1], made[3])
    now = rig.answer()
    return done.returncode == 0, f"exit {done.returncode}: {(done.stdout + done.stderr)[-300:]!r}; v1 said {first}, now {now}"


main(scenario)
