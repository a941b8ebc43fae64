"""HAProxy from RINGSERVE's venv as a TCP balancer on loopback, and a caller's stream."""

import shutil
from pathlib import Path

import rig as rigs


def start(rig, gateway="gw1"):
    root = Path(shutil.which(rig.exe)).parents[1] / "proxies"
    libraries = [*root.glob("usr/lib/*-gnu"), *root.glob("lib/*-gnu")]
    (settings := rig.root / "lb.cfg").write_text(
        "global\n maxconn 500\n nbthread 1\nlisten l4\n mode tcp\n timeout connect 2s\n"
        f" timeout client 1h\n timeout server 1h\n bind {rig.address('lb')}\n"
        f" server gw {rig.address(gateway)}\n"
    )
    path = f"LD_LIBRARY_PATH={':'.join(map(str, libraries))}"
    rig.spawn("lb", ["env", path, root / "usr/sbin/haproxy", "-db", "-f", settings])
    rigs.wait_for("the balancer", lambda: rigs.healthy(rig.address("lb")))


async def stream(client, number, tokens):
    """What ended the stream early, or None."""
    how = {"model": "m", "max_tokens": tokens, "extra_body": {"ignore_eos": True}}
    events = await client.completions.create(prompt=f"{number}", stream=True, **how)
    count = 0
    try:
        async for _ in events:
            count += 1
    except Exception as error:
        return f"after {count} of {tokens} tokens: {error}"
    return None
