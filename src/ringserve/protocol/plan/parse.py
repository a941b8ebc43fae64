"""Turns a plan's TOML into a `Plan`, or says which ring, stage or setting is wrong, and why."""

import re
import tomllib
from collections.abc import Mapping
from typing import Any, Literal, TypeVar, get_args, get_origin

import msgspec

from ringserve.protocol.plan.schema import MAX_HOST_CACHE_ROWS, Limits, Plan, Reload, Ring, Stage
from ringserve.protocol.plan.values import (
    PlanError,
    read_layers,
    read_list,
    read_name,
    read_number,
    read_table,
    read_text,
    shown,
    suggestion,
)
from ringserve.rows import BLOCK_ROWS, MAX_SESSIONS

PLAN_VERSION = 1
MAX_STAGES = 16_384
MAX_RINGS = 1024
"""Each review of the loader looks at every ring, and must leave time for its links."""
MAX_STANDBYS = 16
DAY_S = 86_400
REQUIRED = ("name", "model", "rings")
OPTIONAL = ("reload", "limits", "version")
BOUNDS: dict[str, tuple[float, float]] = {
    "drain_s": (0, DAY_S),
    "place_s": (1, DAY_S),
    "rings_at_a_time": (0, MAX_STAGES),
    "dead_rings": (0, MAX_STAGES),
    "context_tokens": (2, 1 << 21),
    "cache_rows": (2 * BLOCK_ROWS, 1 << 30),
    "host_cache_rows": (0, MAX_HOST_CACHE_ROWS),
    "mirror_rows": (0, 1 << 30),
    "sessions": (1, MAX_SESSIONS),
    "spare_after_s": (0, DAY_S),
    "lease_s": (0.5, 600),
}
POSITIVE = (0.001, DAY_S)
"""The bounds of every other setting, each of which is a time."""

S = TypeVar("S", Reload, Limits)
MAX_DEPTH = 32
MAX_TABLES = 16 * MAX_STAGES
"""Each dot or bracket may make a table, for which `tomllib` takes about 450 bytes."""
TOO_DEEP = f"not valid TOML: it is nested too deeply, over {MAX_DEPTH} levels"
_KEY_PART = r"""(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')"""
LONG_KEY = re.compile(rf"\.[ \t]*+(?:{_KEY_PART}[ \t]*+\.[ \t]*+){{{MAX_DEPTH}}}")
"""`tomllib` needs time and memory for the square of a dotted key's parts."""


def parse_toml(text: str) -> dict[str, Any]:
    if sum(map(text.count, ".[{")) > MAX_TABLES:
        raise PlanError(f"it has over {MAX_TABLES:,} dots and opening brackets")
    if LONG_KEY.search(text):
        raise PlanError(TOO_DEEP)
    try:
        document = tomllib.loads(text)
    except RecursionError:
        raise PlanError(TOO_DEEP) from None
    except ValueError as error:
        # The error has the line's number. The line itself may hold a secret.
        raise PlanError(f"not valid TOML: {error}") from None
    level: list[Any] = [document]
    for _ in range(MAX_DEPTH):
        nested = (each.values() if isinstance(each, dict) else each for each in level)
        level = [value for each in nested for value in each if isinstance(value, dict | list)]
    if level:
        raise PlanError(TOO_DEEP)
    return document


def parse_plan(document: Mapping[str, Any]) -> Plan:
    """Validate all that needs no model.

    The result's `model` is as written, and its `settings` holds every other table by name. Only
    the model can tell which of those is its back end's: see `own_settings`.
    """
    version = document.get("version", PLAN_VERSION)
    if version != PLAN_VERSION:
        raise PlanError(f"version: this ringserve reads plans of version 1, not {shown(version)}")
    others = {
        key: value
        for key, value in document.items()
        if key not in REQUIRED + OPTIONAL and isinstance(value, dict)
    }
    own = {key: value for key, value in document.items() if key not in others}
    top = read_table(own, "top level", REQUIRED, OPTIONAL)
    plan = Plan(
        name=read_text(top["name"], "name", 200),
        model=read_text(top["model"], "model", 4000),
        rings=_rings(top["rings"]),
        reload=_settings(Reload, top.get("reload", {}), "reload"),
        limits=_settings(Limits, top.get("limits", {}), "limits"),
        settings=others,
    )
    if plan.reload.dead_rings >= len(plan.rings):
        raise PlanError(
            f"reload.dead_rings: {plan.reload.dead_rings} would let a load finish with no ring "
            f"serving; this plan allows at most {len(plan.rings) - 1}"
        )
    return plan


def own_settings(tables: Mapping[str, Any], own: str) -> dict[str, Any]:
    """Return the back end's table, and refuse any other."""
    for name in tables:
        if name != own:
            raise PlanError(
                f"unknown table {shown(name)}; {suggestion(name, [own, 'reload', 'limits'])}"
            )
    return dict(tables.get(own, {}))


def check_depth(plan: Plan, layers: int) -> None:
    """Refuse a ring that does not end at the model's last layer."""
    for ring in plan.rings:
        last = ring.stages[-1].last_layer
        where = f"ring {ring.name}, stage {len(ring.stages) - 1}"
        depth = f"the model has {layers} layers (0-{layers - 1})"
        if last < layers - 1:
            raise PlanError(f"{where}: {depth}, so {_span(last + 1, layers - 1)} missing")
        if last >= layers:
            raise PlanError(f"{where}: it ends at layer {last}, but {depth}")


def _settings(kind: type[S], value: object, where: str) -> S:
    fields = {field.name: field.type for field in msgspec.structs.fields(kind)}
    settings: dict[str, Any] = {}
    for key, given in read_table(value, where, (), fields).items():
        if get_origin(fields[key]) is Literal:
            choices = get_args(fields[key])
            settings[key] = choice = read_text(given, f"{where}.{key}", 200).lower()
            if choice not in choices:
                raise PlanError(
                    f"{where}.{key}: {shown(given)} is unknown; {suggestion(choice, choices)}"
                )
        else:
            low, high = BOUNDS.get(key, POSITIVE)
            number = int if fields[key] in (int, int | None) else float
            settings[key] = read_number(given, f"{where}.{key}", number, low, high)
    return kind(**settings)


def _rings(value: object) -> tuple[Ring, ...]:
    if isinstance(value, dict):
        raise PlanError("rings: start each ring with [[rings]], in double brackets")
    rings: dict[str, Ring] = {}
    stages = 0
    for number, entry in enumerate(read_list(value, "rings"), start=1):
        ring = _ring(entry, f"[[rings]] number {number}")
        if ring.name in rings:
            raise PlanError(f"ring {ring.name}: two rings have this name")
        stages += len(ring.stages)
        if stages > MAX_STAGES:
            raise PlanError(f"ring {ring.name}: a plan may have at most {MAX_STAGES:,} stages")
        if number > MAX_RINGS:
            raise PlanError(f"ring {ring.name}: a plan may have at most {MAX_RINGS:,} rings")
        rings[ring.name] = ring
    return tuple(rings.values())


def _ring(entry: object, where: str) -> Ring:
    if isinstance(entry, dict) and "name" in entry:
        name = read_name(entry["name"], f"{where}, name")
        where = f"ring {name}"
    table = read_table(entry, where, ("name", "stages"), ("standby",))
    stages = tuple(
        _stage(stage, f"{where}, stage {index}")
        for index, stage in enumerate(read_list(table["stages"], f"{where}, stages"))
    )
    check_order(stages, where)
    return Ring(name, stages, _standby(table.get("standby", []), f"{where}, standby"))


def _standby(value: object, where: str) -> tuple[str, ...]:
    names = value if isinstance(value, list) else [value]
    if len(names) > MAX_STANDBYS:
        raise PlanError(f"{where}: a ring may have at most {MAX_STANDBYS} standby hosts")
    return tuple(dict.fromkeys(read_name(name, where) for name in names))


def _stage(entry: object, where: str) -> Stage:
    table = read_table(entry, where, ("host", "layers"), ("device",))
    return Stage(
        read_name(table["host"], f"{where}, host"),
        *read_layers(table["layers"], where),
        device=read_text(table["device"], f"{where}, device", 64) if "device" in table else "",
    )


def check_order(stages: tuple[Stage, ...], where: str) -> None:
    """Refuse stages that do not hold each layer once, in order, from layer 0."""
    expected = 0
    for index, stage in enumerate(stages):
        here = f"{where}, stage {index} (layers {stage.layers_text})"
        if stage.first_layer > expected:
            later = (i for i, other in enumerate(stages) if expected in other.layers)
            if (holder := next(later, None)) is not None:
                raise PlanError(f"{here}: out of order; stage {holder} has earlier layers")
            raise PlanError(f"{here}: a gap; {_span(expected, stage.first_layer - 1)} missing")
        if stage.first_layer < expected:
            twice = _span(stage.first_layer, min(stage.last_layer, expected - 1))
            raise PlanError(
                f"{here}: an overlap; {twice} already in an earlier stage "
                "(a range includes both ends)"
            )
        expected = stage.last_layer + 1


def _span(first: int, last: int) -> str:
    return f"layer {first} is" if first == last else f"layers {first}-{last} are"
