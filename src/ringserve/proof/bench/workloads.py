"""The workloads. Each is a set of defaults for the command's options."""

import math
from typing import Any

from ringserve.proof.bench.scenes import WARM_S

OVERLOAD_RATE = 3 * 4500
"""Three times what one Tessaly ring is meant to carry."""

_TESSALY: dict[str, Any] = {
    "rings": 1,
    "stages": 12,
    "stages_per_host": 2,
    "layers": 96,
    "batch_ms": 1,
    "row_us": 5,
    "load_s": 10,
    "gateways": 1,
    "tail": 240,
    "rate": 0,
    "sessions": 0,
    "agents": 0,
    "prompt_tokens": 0,
    "answer_tokens": 0,
    "small_tenant": 0,
    "flex": 0,
}
_CHAT = _TESSALY | {"rate": 4000, "warm": 90, "window": 120}
_CLOSED = _TESSALY | {"sessions": 800, "prompt_tokens": 512, "answer_tokens": 128}

WORKLOADS: dict[str, tuple[str, dict[str, Any]]] = {
    "chat": ("conversations that arrive at random, on the Tessaly profile", _CHAT),
    "agents": (
        "coding agents with long, growing contexts, on the long profile",
        _TESSALY | {"agents": 60, "warm": 45, "window": 120},
    ),
    "saturate": (
        "800 closed loops with no compute delay: the runtime's own cost",
        _CLOSED
        | {"layers": 12, "batch_ms": 0, "row_us": 0, "load_s": 0, "gateways": 2}
        | {"prompt_tokens": 256, "answer_tokens": 64, "warm": 5, "window": 10},
    ),
    "streams": (
        "800 closed loops on the Tessaly profile, with nothing to reuse",
        _CLOSED | {"warm": 20, "window": 20},
    ),
    "single": (
        "one stream on an idle ring",
        _CLOSED
        | {"sessions": 1, "prompt_tokens": 16, "answer_tokens": 32, "warm": 2, "window": 15},
    ),
    "failover": (
        "chat on 4 rings, with one host killed at the peak",
        _CHAT | {"rings": 4, "rate": 10_000, "gateways": 2, "window": 60, "fault": "kill-host"},
    ),
    "fault": (
        "chat on one ring of shaped hosts, with one --fault",
        _CHAT
        | {"rate": 3000, "link": (10e9,), "fault": "reset"}
        | {"warm": 70, "window": 95, "event_at": 5},
    ),
    "swap": (
        "chat on shaped hosts, through a reload with room for one generation",
        _CHAT | {"rate": 3000, "link": (10e9,), "warm": 70, "window": 120, "event_at": 5},
    ),
    "weights": (
        "chat on shaped hosts, while they and a standby fetch new weights",
        _CHAT
        | {"rate": 3000, "link": (2.5e9,), "source_link": (2.5e9,), "layer_mb": 50}
        | {"standby": True, "window": math.inf, "event_at": 0, "tail": 30},
    ),
    "weights-fleet": (
        "84 idle rings fetch new weights from one source, on links scaled down to match",
        _CLOSED
        | {"rings": 84, "link": (10e6,), "source_link": (25e6,), "layer_mb": 3}
        | {"sessions": 12, "prompt_tokens": 16, "answer_tokens": 4, "warm": 0, "window": 5},
    ),
    "overload": (
        "chat at three times the capacity, also with --slow 5",
        # The head lifts an overload every 240 s, so this window pays for one lift.
        _CHAT | {"rate": None, "warm": 45, "window": 240, "tail": 15},
    ),
    "tenant": (
        "one small request a second, beside another tenant's 2,500 long streams",
        _CLOSED
        | {"sessions": 2500, "prompt_tokens": 200, "answer_tokens": 3000, "small_tenant": 1}
        | {"warm": 30, "window": 90, "tail": 15},
    ),
    "flex": (
        "chat beside 1,000 closed loops of flex work; --rate 0 leaves those alone",
        _CHAT
        | {"rate": 3000, "flex": 1000, "prompt_tokens": 256, "answer_tokens": 128}
        | {"tail": 30},
    ),
    "cell": (
        "chat on 32 rings through the scenes of --scene, in slowed time with --slowed",
        _CHAT
        | {"rings": 32, "rate": 3200, "link": (10e9,), "warm": WARM_S, "tail": 8}
        | {"load_s": 2},
    ),
    "fleet": (
        "1,000 stages: start, memory, idle CPU, status and unload, and chat with --rate",
        _CHAT
        | {"rate": 0, "stages_per_host": 4, "gateways": 4}
        | {"sessions": 12, "prompt_tokens": 16, "answer_tokens": 4},
    ),
}
LONG_PROFILE: dict[str, dict[str, Any]] = {
    "stand_in": {"read_ns": 0.95, "attend_ns": 0.04, "device_gb": 73},
    "limits": {"context_tokens": 131_072},
}
"""What the plan has besides, wherever the traffic is agents."""
CHAT_RELOAD_WARM_S = 120
WHOLE_RELOAD = {"window": math.inf, "event_at": 0, "tail": 30}
"""The window begins with the `load` command, and the reload's end decides its length."""
FLEET_PROBE = {"warm": 0, "window": 5}
"""A fleet with no chat load still has to answer a few requests."""
DEEP_STAGES_PER_HOST = 10
