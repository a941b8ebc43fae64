#!/usr/bin/env python3
"""One of two gateways is cut off from the loader and the hosts, but not from clients. The transport loses its streams.

With --control that gateway is paused instead, so clients lose it too.
"""
import asyncio, contextlib, os, signal, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import extras
from openai import DefaultHttpxClient, OpenAI
from rig import CONTROL, healthy, main
from ringserve.client.transport import Transport

STREAMS, TOKENS = 16, 100


def owns(pid, port):
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for each in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(each) in sockets:
                return True
    return False


def scenario(rig):
    cut = []

    class Relay(extras.Relay):
        async def _serve(self, reader, writer):
            gateway = rig.processes.get("gw1")
            writer.is_cut = bool(gateway) and owns(gateway.pid, writer.get_extra_info("peername")[1])
            reader.is_cut = writer.is_cut
            await super()._serve(reader, writer)

        async def _pump(self, reader, writer, is_back):
            read, is_cut = reader.read, (writer if is_back else reader).is_cut

            async def held(size):
                data = await read(size)
                while cut and is_cut:
                    await asyncio.sleep(1)
                return data

            reader.read = held
            await super()._pump(reader, writer, is_back)

    relays = {name: Relay(rig, f"to-{name}", rig.address(name)).address for name in ("loader", "h1")}
    rig.run("init", "--loaders", relays["loader"], "--state-dir", rig.state("loader"))
    rig.node("loader", "loader", "--advertise", relays["loader"])
    rig.node("agent", "h1", "--advertise", relays["h1"])
    for name in "gw1", "gw2":
        rig.node("gateway", name)
    rig.joined(3)
    rig.run("load", rig.plan("plan", 1, hosts=("h1",), settings="batch_ms = 10"))
    transport = Transport([f"http://{rig.address(name)}" for name in ("gw1", "gw2")])
    client = OpenAI(base_url="http://any/v1", api_key="-", http_client=DefaultHttpxClient(transport=transport))

    def ask(number):
        began, messages = time.monotonic(), [{"role": "user", "content": f"question {number}"}]
        try:
            for _ in client.chat.completions.create(model="m", messages=messages, max_tokens=TOKENS, stream=True, extra_body={"ignore_eos": True}):
                pass
            result = "whole"
        except Exception as error:
            result = str(error)
        return f"{result}, after about {round(time.monotonic() - began, -1):.0f} s"

    with ThreadPoolExecutor(STREAMS) as threads:
        results = threads.map(ask, range(STREAMS))
        time.sleep(4)
        rig.processes["gw1"].send_signal(signal.SIGSTOP) if CONTROL else cut.append(True)
        results = Counter(results)
    cut.clear()
    is_lost = any(not each.startswith("whole") for each in results)
    return is_lost, f"{dict(results)}; the other gateway's health: {healthy(rig.address('gw2'))}"


main(scenario)
