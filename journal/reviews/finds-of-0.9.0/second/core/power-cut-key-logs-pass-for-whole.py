"""Two gateways lose power 8 s after a keyed answer, and keep their disks. The loader's disk dies in the same cut.

--control flushes the gateways' disks before the cut. Needs root and loop devices.
"""
import shutil, signal, subprocess, time
import books, power
from rig import CONTROL, Broken, healthy, main, wait_for


def scenario(rig):
    rig.boot(gateways=())
    disks = {name: rig.root / f"disk-{name}" for name in ("gw1", "gw2")}
    def switch_on():
        for name, disk in disks.items():
            power.power_on(rig, name, disk, [rig.exe, "gateway", "--name", name, "--listen", rig.address(name),
                                             "--cluster", rig.cluster, "--state-dir", disk / "state"])
        rig.joined(4)
    def send():
        status, body = rig.ask(headers={"Idempotency-Key": "order-17"})
        return status == 200 and body["id"]
    try:
        switch_on()
        rig.run("load", rig.plan("a", 1))
        first = wait_for("the answer", send)
        time.sleep(8)
        for name, disk in disks.items() if CONTROL else ():
            subprocess.run(["sync", "-f", power.inside(rig, name, disk)], check=True)
        rig.stop("loader", signal.SIGKILL)
        power.power_off(rig, disks)
        time.sleep(1)
        shutil.rmtree(rig.state("loader"))
        rig.run("recover", "--state-dir", rig.state("loader"))
        rig.start("loader")
        switch_on()
        rig.run("recover", "--yes")
        wait_for("the gateway", lambda: healthy(rig.address("gw1")))
        time.sleep(5)
        problems = books.problems(rig)
        if not (second := send()):
            return False, f"the resend is refused; status has {problems}"
        bills = [line["completion_tokens"] for line in rig.json("usage", "--by", "request")["requests"]]
        return first != second, f"ids end in {first[-12:]} and {second[-12:]}; billed tokens {bills}; status has {problems}"
    finally:
        for name in disks.keys() & rig.processes.keys():
            rig.processes[name].kill()


main(scenario)
