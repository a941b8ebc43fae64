"""A prompt that nobody had sent before must be billed with no cached tokens, however it is resent.

gw2's link to the loader has 400 ms of delay each way. Each of 10 new prompts goes to gw2 with a key. With no answer after
0.5 s, the client hedges: it sends the same to gw1, and reads both. --control resends only after the answer.
--skew does so too, but gw2's clock is 2 s slow (libfaketime); fceb9e73 mended that trigger.
"""
import contextlib, queue, shutil, socket, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
import books
from rig import CONTROL, Broken, main

SKEW = "--skew" in sys.argv and not CONTROL


def thread(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def pipe(source, sink):
    late = queue.Queue()

    def write():
        with contextlib.suppress(OSError):
            while item := late.get():
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)

    thread(write)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            late.put((time.monotonic() + 0.4, data))
    late.put(None)


def relay(server, target):
    host, port = target.split(":")
    with contextlib.suppress(OSError):
        while near := server.accept()[0]:
            far = socket.create_connection((host, int(port)))
            thread(pipe, near, far), thread(pipe, far, near)


def scenario(rig):
    rig.boot()
    plain = rig.env
    link = rig.address("link")
    rig.held[-1].listen()
    thread(relay, rig.held[-1], rig.addresses["loader"])
    shutil.copytree(rig.cluster, folder := rig.root / "far")
    settings = folder / "cluster.json"
    settings.write_text(settings.read_text().replace(rig.addresses["loader"], link))
    if SKEW:
        variables, set_ahead = books.faked_clock(rig, "gw2")
        set_ahead(-2)
        rig.env = plain | variables
    rig.node("gateway", "gw2", folder=folder)
    rig.env = plain
    rig.joined(4)
    rig.run("load", books.plan(rig, "v1", {"east": ("h1", "h2")}))
    rig.answer("gw1"), rig.answer("gw2")
    ids = []
    for number in range(1, 11):
        asked = {"prompt": [number] * 161, "max_tokens": 1, "headers": {"Idempotency-Key": f"order-{number}"}}
        with ThreadPoolExecutor(1 if CONTROL or SKEW else 2) as pool:
            first = pool.submit(rig.ask, "gw2", **asked)
            time.sleep(0.5)
            both = [pool.submit(rig.ask, "gw1", **asked).result(), first.result()]
        if any(status != 200 for status, _ in both):
            raise Broken(both)
        ids.append(both[0][1]["id"])
    lines = [line for line in books.report(rig, "--by", "request")["requests"] if line["id"] in ids]
    wrong = [books.brief(line) for line in lines if line["cached_tokens"] or line["rows"] != 161]
    return bool(wrong), f"{len(wrong)} of {len(lines)} new prompts are billed as cached {wrong[:1]}"


main(scenario)
