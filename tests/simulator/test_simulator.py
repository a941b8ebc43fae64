import json
import os
import subprocess
import sys
from itertools import count, islice

import pytest

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.proof.simulator.aims import AIMS, aim_of
from ringserve.proof.simulator.periods import Periods
from ringserve.proof.simulator.run import simulate, write_models
from ringserve.proof.simulator.usage import Usage
from ringserve.usage.search import Search

pytestmark = pytest.mark.slow
RUNS_A_TEST = 50
MUST_BE_REACHED = [
    "piece from a host",
    "piece from a loader",
    "stage waited for its weights",
    "weights pruned",
    "pause",
    "pause with a frozen clock",
    "pause of an agent alone",
    "pause of a stage",
    "pause of a gateway",
    "pause of a loader",
    "pause of the store",
    "kill of a stage",
    "kill of an agent",
    "kill of a gateway",
    "kill of a loader",
    "power loss",
    "agent went on from a memo",
    "gateway went on from a memo",
    "cut",
    "one-way cut",
    "reset",
    "run with only resets",
    "replace done",
    "lost host",
    "hung host of a rack",
    "kill of a loader in a move",
    "delay",
    "slow",
    "empty disk",
    "old disk",
    "old disk of the loader",
    "empty disk of the loader",
    "old disk of a holder",
    "empty disk of a holder",
    "stalled disk of a holder",
    "full disk of a holder",
    "forget of a cut-off gateway",
    "forget done",
    "every copy old or lost",
    "replaced while paused",
    "replaced while cut off",
    "usage complete",
    "usage incomplete",
    "usage gap accepted",
    "closed period read again",
    "ledger rebuilt from the log",
    "cut from the other hosts",
    "large packets dropped",
    "bursts of loss",
    "slow link",
    "stages that outlive SIGKILL",
    "unload unloaded",
    "amend saved",
    "drain done",
    "rollback saved",
    "load failed",
    "model renamed",
    "loader halted",
    "agent fenced by a peer",
    "output held for want of a lease",
    "step announced",
    "step resumed",
    "step beside a background step",
    "background step handed out ahead",
    "answer said later",
    "results recorded by a second host",
    "batch not started at an unset flag",
    "epoch closed",
    "stream replayed",
    "key bound elsewhere",
    "prompt tokens cached",
    "rows repeated",
    "session overloaded",
    "request refused invalid_api_key",
    "request refused permission_denied",
    "request refused rate_limit_exceeded",
    "cache resized",
    "blocks fetched from host memory",
    "blocks that could not move",
    "fault in a fetch",
    "device shared by borrowing",
    "stage started from shared weights",
]
RARE = {
    "recoveries": [
        "recovered with loads",
        "recovered with none",
        *(f"log lost, and {what} left" for what in ("nothing", "a backup", "a snapshot")),
    ],
    "old disks": ["old disk of the loader", "empty disk of the loader"],
    "holders": [
        "start without most holders",
        "old disk of the loader beside an empty holder",
        "unload with no copy yet",
        "unload or forget beside the log",
    ],
    "lost keys": ["key refused after a recovery"],
    "no holders": ["move with most holders away", "loader awaits its holders"],
    "leases": ["forget done", "request refused no_ring"],
    "failed swaps": ["good weights loaded again"],
    "elections": ["loader deposed"],
    "canaries": ["promote saved", "abort unloaded"],
    "other weights": ["other weights refused"],
    "fetches": ["round of fetching failed"],
    "rollbacks": ["request after a rollback"],
    "amendments": ["ring returned"],
    "streams": ["stream taken up by another gateway", "rows that never came"],
    "silent rings": ["stream went on from its copy", "ring left early"],
    "replays": ["several choices replayed", "host memory full"],
    "moves": ["kill of a host in a move"],
    "handovers": ["pause of a stage in a move", "heartbeat beside an older placement's step"],
    "crowds": ["prefix lent", "flex work promoted"],
    "racks": ["move from several hosts"],
    "takeovers": ["second fault in a takeover", "site without power"],
}
"""By the aim whose seeds must reach them. Whatever under one run in 20 reaches belongs here."""


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    return write_models(tmp_path_factory.mktemp("models"))


def judged(seed, models):
    result = simulate(seed, models)
    assert not result.failure, f"ringserve simulate --trace --seed {seed}\n{result.failure}"
    return result


@pytest.mark.parametrize("first", range(0, 600, RUNS_A_TEST))
def test_the_promises_hold_under_random_faults(models, first):
    for seed in range(first, first + RUNS_A_TEST):
        judged(seed, models)


def test_a_load_whose_last_phase_was_fetching_outlives_its_nodes_reports(models):
    assert not simulate(244095251310, models).failure


@pytest.mark.parametrize("seed", [280879759855, 280879768525])
def test_the_seeds_that_once_hid_a_host_s_gap_pass(models, seed):
    """Their course has since changed, so they no longer show that. `test_lost_store` does."""
    assert not simulate(seed, models).failure


@pytest.mark.parametrize("aim", [None, *AIMS])
def test_every_fault_and_fence_is_reached(models, aim):
    missing = set(RARE[aim] if aim else MUST_BE_REACHED)
    for seed in islice((each for each in count(1000) if aim_of(each) is AIMS.get(aim)), 600):
        missing -= judged(seed, models).reached.keys()
        if not missing:
            break
    assert not missing


def _is_hash(line):
    return "-" not in line["id"]


def _hash_of(line):
    return parse_completion_id(line["id"]).request.hex()


NOTHING = {"result": "unknown", "prompt_tokens": 0, "cached_tokens": 0, "completion_tokens": 0}
FORGERIES = {
    "a completion twice": (False, lambda line: [line, line], "two lines"),
    "a hash twice": (True, lambda line: [line, line], "two lines"),
    "a completion also under its hash": (
        False,
        lambda line: [line, line | NOTHING | {"id": _hash_of(line)}],
        "two lines",
    ),
    "a completion in a second generation": (
        False,
        lambda line: [line, line | {"generation": 99}],
        "another generation's id",
    ),
    "a hash in a generation that never ran it": (
        True,
        lambda line: [line, line | {"generation": 99, "rows": 0}],
        "shares its id",
    ),
    "a shared hash with a row too many": (
        True,
        lambda line: [line | {"rows": line["rows"] + 1}],
        "shares its id",
    ),
    "tokens on the first line of a shared hash": (
        True,
        lambda line: [line | {"completion_tokens": int(line["generation"] == 1)}],
        "is booked as",
    ),
    "no completion": (False, lambda line: [], "no line"),
}


UNREPORTED = bytes(16)
"""A request that ran in two generations, and whose gateway died. Too few seeds have one."""


@pytest.fixture(scope="module")
def seed_with_answers(models):
    return next(seed for seed in range(100) if simulate(seed, models).reached["tokens checked"] > 9)


@pytest.mark.parametrize("case", [None, *FORGERIES])
def test_a_wrong_line_of_a_request_is_caught(case, models, seed_with_answers, monkeypatch):
    of_hashes, forge, complaint = FORGERIES.get(case, (False, lambda line: [line], ""))
    real_lines, real_init = Search._lines, Usage.__init__

    def forged(search):
        lines = list(real_lines(search))
        if lines and "id" in lines[0]:
            unreported = lines[0] | NOTHING | {"id": UNREPORTED.hex(), "rows": 5}
            lines += [unreported | {"generation": generation} for generation in (1, 2)]
        return [
            each
            for line in lines
            for each in (forge(line) if "id" in line and _is_hash(line) == of_hashes else [line])
        ]

    def with_its_rows(self, world):
        real_init(self, world)
        for generation in 1, 2:  # Of no layers, so that no stage's total has them.
            self._runs[generation, range(0)] = [(UNREPORTED, generation + at) for at in range(5)]

    monkeypatch.setattr(Periods, "probe", lambda *_: None)  # It would find the made-up request.
    monkeypatch.setattr(Search, "_lines", forged)
    monkeypatch.setattr(Usage, "__init__", with_its_rows)
    failure = simulate(seed_with_answers, models).failure
    assert complaint in failure.splitlines()[-1] if case else not failure


def test_a_seed_replays_exactly():
    def summary(hash_seed):
        command = [sys.executable, "-m", "ringserve", "simulate", "--json", "--processes", "1"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.check_output([*command, "--seed", "7", "--runs", "20"], env=environment)
        return json.loads(output)

    first = summary("1")
    assert first == summary("2")
    assert first["reached"]["request complete"] > 100
