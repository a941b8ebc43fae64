"""A replicated cluster of 0.8.0 (OLD_RINGSERVE) is upgraded and rotated under keyed traffic."""

import os, shutil, signal, subprocess, tempfile, threading, time, uuid
from collections import Counter
from pathlib import Path

import httpx, psycopg

OLD, NEW = os.environ["OLD_RINGSERVE"], os.environ["RINGSERVE"]
PORT = os.environ.get("PORT", "27100")
os.chdir(root := Path(tempfile.mkdtemp()))
os.environ["RINGSERVE_CLUSTER"] = str(folder := root / "c")


def ask():
    try:
        body, key = {"model": "m", "prompt": "hi", "max_tokens": 2}, {"Idempotency-Key": uuid.uuid4().hex}
        return httpx.post(f"http://127.0.0.1:{PORT}/v1/completions", json=body, headers=key, timeout=30).status_code
    except httpx.HTTPError:
        return 0


def up(program):
    global running
    running = subprocess.Popen([program, "up", "plan.toml", "--replicated", "--port", PORT], stdout=subprocess.DEVNULL)
    while ask() != 200:
        assert running.poll() is None
        time.sleep(0.5)
    time.sleep(5)


def down():
    running.send_signal(signal.SIGTERM)
    running.wait()


def servers():
    return [path.read_text().split()[0] for path in sorted(folder.glob("*/data/postmaster.pid"))]


def tokens(of):
    return {word for path in of.glob("*/monitor.tokens") for word in path.read_text().split()}


subprocess.run([OLD, "stand-in", "v7", "--layers", "8", "--seed", "7"], check=True)
Path("plan.toml").write_text('name = "m"\nmodel = "v7"\n[[rings]]\nname = "east"\nstages = [{ host = "h1", layers = "0-7" }]')
try:
    up(OLD)
    old_tokens = tokens(folder)
    shutil.copytree(folder / "store", root / "copy")
    down()
    up(NEW)
    before, got, slowest = servers(), Counter(), 0
    rotation = threading.Thread(target=lambda: (subprocess.run([NEW, "credentials", "rotate", "--all"]), time.sleep(25)))
    rotation.start()
    while rotation.is_alive():
        began = time.monotonic()
        got[ask()] += 1
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.2)
    print(got, f"slowest {slowest:.1f} s")
    shutil.copy(folder / "store/loaders/authority.crt", root / "copy/loaders")
    try:
        psycopg.connect((root / "copy/loaders/url").read_text().strip().replace(str(folder / "store"), str(root / "copy")))
        raise SystemExit("BUG: the copy logs in")
    except psycopg.OperationalError as error:
        print(str(error)[:150])
    assert old_tokens and not old_tokens & tokens(folder)
    assert servers() == before and set(got) == {200}
    print("ok")
finally:
    down()
    shutil.rmtree(root)
