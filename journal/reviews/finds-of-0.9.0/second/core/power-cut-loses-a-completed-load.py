"""A load from a web server completes. The server is switched off, and the hosts lose power 10 s later.

--control flushes the hosts' disks before the cut. --source leaves the server on. Needs root and loop devices.
"""
import http.server, re, subprocess, sys, threading, time
import power
from rig import CONTROL, Broken, healthy, main, wait_for


def serve(rig, folder):
    class Files(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_): pass
        def do_GET(self):
            path = folder / self.path.rpartition("/")[2]
            if not path.is_file():
                return self.send_error(404)
            data = part = path.read_bytes()
            asked = re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
            self.send_response(206 if asked else 200)
            if asked:
                low = int(asked[1]); part = data[low : int(asked[2] or len(data)) + 1]
                self.send_header("Content-Range", f"bytes {low}-{low + len(part) - 1}/{len(data)}")
            self.send_header("Content-Length", str(len(part)))
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(part)
        do_HEAD = do_GET
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Files)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def scenario(rig):
    rig.env["RINGSERVE_CACHE"] = str(rig.root / "cache")
    rig.boot(hosts=())
    disks = {name: rig.root / f"disk-{name}" for name in ("h1", "h2")}
    def switch_on():
        for name, disk in disks.items():
            power.power_on(rig, name, disk, [rig.exe, "agent", "--name", name, "--listen", rig.address(name),
                                             "--cluster", rig.cluster, "--state-dir", disk / "state"])
        rig.joined(3)
    try:
        switch_on()
        plan, model = rig.plan("a", 1), rig.root / "models" / "v1"
        server = serve(rig, model)
        plan.write_text(plan.read_text().replace(str(model), f"http://127.0.0.1:{server.server_port}/v1"))
        rig.run("load", plan)
        before = rig.answer()
        subprocess.run(["rm", "-rf", rig.root / "cache"])  # The command ran on another machine.
        if "--source" not in sys.argv:
            server.shutdown(); server.server_close()
        time.sleep(10)
        for name, disk in disks.items() if CONTROL else ():
            subprocess.run(["sync", "-f", power.inside(rig, name, disk)], check=True)
        power.power_off(rig, disks)
        wait_for("the outage", lambda: not healthy(rig.address("gw1")))
        switch_on()
        try:
            wait_for("the ring", lambda: healthy(rig.address("gw1")), 90)
        except Broken:
            return True, f"no answer 90 s after the hosts' return: {rig.status()['problems']}"
        return rig.answer() != before, "the ring serves again"
    finally:
        for name in disks.keys() & rig.processes.keys():
            rig.processes[name].kill()


main(scenario)
