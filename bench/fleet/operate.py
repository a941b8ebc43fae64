"""Plays the operator's part in one scene, on the source's machine.

Each scene adds a line to events.jsonl, and what `status` said meanwhile to status.jsonl.gz.
"""

import argparse
import gzip
import json
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from bench.fleet.layout import MODEL, WEIGHTS, Layout
from ringserve.proof.plans import write_plan

TESSALY = {"batch_ms": 1, "row_us": 5, "load_s": 10, "device_gb": 73}
STATUS_EVERY_S = 4
SCENES = "first", "steady", "loss", "overload", "reload", "faults", "rollback", "usage"


def _busy_shares(stages: list[dict]) -> dict[str, list[float]]:
    """The share of time in which each stage computes, by generation and ring."""
    shares = defaultdict(list)
    for stage in stages:
        shares[f"{stage['generation']} {stage['ring']}"].append(round(stage["busy"], 2))
    return shares


class Operator:
    def __init__(self, args: argparse.Namespace) -> None:
        self._args = args
        self._layout = Layout.read(args.kit)
        self._prepared: float | None = None

    def _run(self, *words: object) -> dict:
        argv = [sys.executable, "-P", "-m", "ringserve", *map(str, words)]
        with (self._args.logs / "commands.log").open("a") as log:
            output = subprocess.run(argv, stdout=subprocess.PIPE, stderr=log).stdout
        return json.loads(output or '{"error": "see commands.log"}')

    def _ask(self, *words: object) -> dict:
        return self._run(*words, "--json", "--cluster", self._args.kit)

    def _plan(self) -> list[object]:
        """The plan names a folder that no machine has, so that every host must fetch."""
        args, layout = self._args, self._layout
        rings = [layout.ring(number) for number in range(len(layout.rings))]
        reload = {"dead_rings": args.dead_rings, "rings_at_a_time": args.rings_at_a_time}
        tables = {"stand_in": TESSALY, "reload": reload}
        plan, manifest = args.state / "plan.toml", args.state / "manifest.json"
        write_plan(plan, MODEL, args.state.resolve() / "models" / args.weights, rings, tables)
        nowhere = Path("/nowhere", args.weights)
        digests = self._run("plan", "manifest", plan)
        manifest.write_text(json.dumps(digests | dict.fromkeys(("model", "folder"), str(nowhere))))
        return [write_plan(plan, MODEL, nowhere, rings, tables), "--manifest", manifest]

    def watch(self, ended: threading.Event) -> None:
        while not ended.wait(STATUS_EVERY_S):
            at = time.time()
            status = self._ask("status")
            took_s = time.time() - at
            status["stages"] = _busy_shares(status.get("stages", []))
            status["nodes"] = [node for node in status.get("nodes", []) if not node["connected"]]
            with gzip.open(self._args.logs / "status.jsonl.gz", "at") as file:
                print(json.dumps({"asked_at": at, "took_s": took_s} | status), file=file)
            loads = status.get("loads", [])
            phases = [load["progress"]["phase"] for load in loads if load["progress"]]
            if {"fetching", "staging"}.intersection(phases):
                self._prepared = at
            problems = Counter(problem["kind"] for problem in status.get("problems", []))
            news = status.get("error") or f"{status['loader']} {phases} {dict(problems)}"
            print(f"{time.strftime('%T')} status in {took_s:.1f} s: {news}", flush=True)

    def _await_nodes(self) -> None:
        layout = self._layout
        wanted = len(layout.hosts()) + len(layout.urls()) + 1
        while (joined := len(self._ask("status").get("nodes", []))) < wanted:
            print(f"{joined} of {wanted} nodes have joined", flush=True)
            time.sleep(2)

    def _serving(self) -> dict:
        loads = [load for load in self._ask("status")["loads"] if load["state"] == "serving"]
        newest = max(loads, key=lambda load: load["generation"])
        return {"generation": newest["generation"], "weights": Path(newest["model"]).name}

    def play(self) -> dict:
        args = self._args
        scene = {"kind": args.scene}
        command = []
        if args.scene == "first":
            self._await_nodes()
        if args.scene == "rollback":
            scene["rejected"] = self._serving()["generation"]
            command = ["rollback"]
        elif args.scene == "usage":
            command = ["usage", "--by", "generation"]
        elif args.weights:
            began = time.time()
            command = ["load", *self._plan()]
            scene["pinned_s"] = time.time() - began
        time.sleep(max(0, args.at - time.time()))
        scene["start"] = time.time()
        if command:
            result = self._ask(*command)
            (args.logs / f"{args.scene}.json").write_text(json.dumps(result))
            scene["error"] = result.get("error")
        else:
            time.sleep(args.seconds)
        scene |= {"end": time.time(), "prepared": self._prepared, "struck": args.struck}
        scene |= self._serving()
        return {key: value for key, value in scene.items() if value is not None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kit", type=Path, help="the folder that layout.py wrote")
    add("scene", choices=SCENES)
    add("--weights", choices=WEIGHTS, help="what is loaded")
    add("--state", type=Path, required=True, help="as for machine.py")
    add("--logs", type=Path, required=True, help="as for machine.py")
    add("--at", type=float, default=0, help="the Unix time at which to begin")
    add("--struck", type=float, help="the Unix time at which you will have machines lost")
    add("--seconds", type=float, default=120, help="the length of a scene with no command")
    add("--dead-rings", type=int, default=0, help="as in a plan")
    add("--rings-at-a-time", type=int, default=0, help="as in a plan")
    args = parser.parse_args()
    if not args.weights and args.scene in ("first", "reload", "faults"):
        parser.error(f"{args.scene} needs --weights")
    args.logs.mkdir(parents=True, exist_ok=True)
    operator, ended = Operator(args), threading.Event()
    threading.Thread(target=operator.watch, args=(ended,)).start()
    try:
        scene = operator.play()
    finally:
        ended.set()
    if args.scene != "usage":
        with (args.logs / "events.jsonl").open("a") as events:
            print(json.dumps(scene), file=events)
    print(json.dumps(scene))
    sys.exit("error" in scene)


if __name__ == "__main__":
    main()
