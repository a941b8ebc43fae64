"""nginx and Node, with what the checkout of RINGSERVE has."""

import json
import shutil
import socket
import subprocess
from pathlib import Path

import rig as rigs

VENV = Path(shutil.which(rigs.RINGSERVE)).parents[1]
PRELUDE = """
const [sdk, example, ...args] = process.argv.slice(2);
const { default: OpenAI } = await import(`${sdk}/index.mjs`);
const { resuming } = await import(example);
const report = (found) => process.stdout.write(JSON.stringify(found), () => process.exit());
"""


def nginx(rig, server, name="nginx", listen="", http=""):
    root, address = VENV / "proxies", rig.address(name)
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    (path := rig.root / f"{name}.conf").write_text(
        f"daemon off; master_process off; pid {name}.pid; error_log stderr; events {{}} http {{"
        + "".join(f"{kind}_temp_path ngx;" for kind in kinds)
        + f"access_log {name}.access; {http} server {{ listen {address} {listen}; {server} }} }}"
    )
    libraries = ":".join(map(str, [*root.glob("usr/lib/*-gnu"), *root.glob("lib/*-gnu")]))
    argv = ["env", f"LD_LIBRARY_PATH={libraries}", root / "usr/sbin/nginx"]
    rig.spawn(name, [*argv, "-p", rig.root, "-e", "stderr", "-c", path])

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0

    rigs.wait_for(name, listens, 10)
    return address


def node(rig, script, *args):
    (path := rig.root / "caller.mjs").write_text(PRELUDE + script)
    argv = ["node", path, VENV / "node_modules/openai", VENV.parent / "examples/resuming.mjs"]
    return json.loads(subprocess.check_output([*argv, *args], timeout=200))
