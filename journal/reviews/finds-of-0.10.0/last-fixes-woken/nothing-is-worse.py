"""SCENE is `etcd` (only its leader pauses), `restarts` or `rotation`. The control does none."""
import os, signal, time
from rig import CONTROL, main, wait_for
from scene import Writer, lead_etcd
from stores import MACHINES, Store, isolate, send

def scenario(rig):
    store = Store(rig)
    writer, bad = Writer(store), []

    def step(name, act, stays):
        if os.environ.get("ONLY", "") not in name:
            return
        old, began = store.primary(), time.monotonic()
        born = store.ask(old, 7408, "/primary")["postmaster_start_time"]
        CONTROL or act(old, next(m for m in MACHINES if m != old))
        wait_for("a whole store", store.whole, 120, 0.5)
        lost = writer.lost()
        same = store.ask(store.primary(), 7408, "/primary")["postmaster_start_time"] == born
        print(f"{name}: same server {same}, gap {writer.gap(began)} s, lost {lost}", flush=True)
        bad.extend([name] * bool(lost or (stays and not same)))

    def pause(machine):
        lead_etcd(store, machine)
        send(asleep := store.pids(machine, ["etcd"]), signal.SIGSTOP)
        time.sleep(30)
        send(asleep, signal.SIGCONT)
        time.sleep(8)

    def restart(how, machines):
        for each in machines:
            how(each)
        for each in machines:
            store.start(each)

    def rotate(*more):
        rig.run("credentials", "rotate", *more)
        time.sleep(25)
        print([rig.log(f"postgres-{m}").count("PostgreSQL has taken up") for m in MACHINES])

    if (scene := os.environ["SCENE"]) == "etcd":
        for _ in range(2):
            step("etcd's leader, beside the primary", lambda old, other: pause(old), True)
            step("etcd's leader, elsewhere", lambda old, other: pause(other), True)
    elif scene == "restarts":
        step("stop primary", lambda old, _: restart(store.stop, [old]), False)
        step("kill primary", lambda old, _: restart(store.kill, [old]), False)
        step("stop replica", lambda _, other: restart(store.stop, [other]), True)
        step("blackout", lambda *_: restart(store.kill, MACHINES), False)
        step("stop all", lambda *_: restart(store.stop, MACHINES), False)
    else:
        rig.run("init", "--loaders", rig.address("l1"), "--store", store.url)
        def reread():
            files = store.folder / "10.77.0.11"
            store.tls.load_verify_locations(files / "authority.crt")
            store.tls.load_cert_chain(files / "member.crt", files / "member.key")
        for n, more in enumerate((["--store-folder", store.folder], [], [])):
            step(f"rotation step {n + 1}", lambda *_: (rotate(*more), reread()), True)
        step("kill primary", lambda old, _: restart(store.kill, [old]), False)
    return bool(bad), str(bad)

isolate()
main(scenario)
