"""Turns a table of hosts and a split of the layers into a plan's rings. It guesses nothing."""

import csv
import difflib
import io
import json
import re
from collections.abc import Iterator, Sequence

from msgspec import toml
from msgspec.structs import asdict

from ringserve.protocol.plan.parse import MAX_STAGES
from ringserve.protocol.plan.schema import Plan, Ring, Stage
from ringserve.protocol.plan.values import (
    MAX_LAYER,
    PlanError,
    read_name,
    read_number,
    read_text,
    shown,
)

COLUMNS = ("ring", "host", "stages", "device")
DELIMITERS = ",;\t"

Slot = tuple[str, str]
"""A host and a device."""


def read_split(text: str) -> list[int]:
    """Return each stage's number of layers: "7,2x8" is one stage of 7, and then two of 8."""
    sizes: list[int] = []
    for part in text.split(","):
        match = re.fullmatch(
            r"\s*(?:([1-9][0-9]{0,4})\s*[xX*\u00d7]\s*)?([1-9][0-9]{0,4})\s*", part
        )
        if not match:
            raise PlanError(
                f"--split: cannot read {shown(part)}; write each stage's number of layers, such as "
                "7,8,9, or 12x8 for 12 stages of 8 layers"
            )
        sizes += [int(match[2])] * int(match[1] or 1)
        if sum(sizes) > MAX_LAYER + 1:
            raise PlanError(f"--split: more than {MAX_LAYER + 1:,} layers")
    return sizes


def read_hosts(text: str) -> dict[str, list[Slot]]:
    """Return each ring's device slots, in the order of the table's rows."""
    rings: dict[str, list[Slot]] = {}
    total = 0
    for where, row in _rows(text):
        ring = read_name(row.get("ring", ""), f"{where}, ring")
        host = read_name(row.get("host", ""), f"{where}, host")
        stages = int(read_number(row.get("stages") or 1, f"{where}, stages", int, 1, MAX_STAGES))
        device = read_text(row["device"], f"{where}, device", 64) if row.get("device") else ""
        total += stages
        if total > MAX_STAGES:
            raise PlanError(f"{where}: a plan may have at most {MAX_STAGES:,} stages")
        rings.setdefault(ring, []).extend([(host, device)] * stages)
    if not rings:
        raise PlanError("the table has no rows below its header")
    return rings


def expand(hosts: dict[str, list[Slot]], splits: Sequence[list[int]]) -> Iterator[Ring]:
    """Give each ring the split that has as many stages as the ring."""
    by_stages = {len(split): split for split in splits}
    if any(split != by_stages[len(split)] for split in splits):
        raise PlanError("two splits have the same number of stages, so neither can be chosen")
    for name, slots in hosts.items():
        if len(slots) not in by_stages:
            raise PlanError(
                f"ring {name} has {len(slots)} stages in the table, but --split describes "
                f"{' or '.join(map(str, by_stages))}"
            )
        stages: list[Stage] = []
        for (host, device), size in zip(slots, by_stages[len(slots)], strict=True):
            first = stages[-1].last_layer + 1 if stages else 0
            stages.append(Stage(host, first, first + size - 1, device))
        yield Ring(name, tuple(stages))


def plan_toml(plan: Plan, settings_table: str) -> str:
    """Every setting is written out, so the file means the same whatever the defaults become."""
    tables = {"reload": asdict(plan.reload), "limits": asdict(plan.limits)}
    tables = {name: {k: v for k, v in t.items() if v is not None} for name, t in tables.items()}
    tables |= {settings_table: plan.settings} if plan.settings else {}
    top = toml.encode({"name": plan.name, "model": plan.model, **tables}).decode()
    return "\n\n".join([top.rstrip(), *map(ring_toml, plan.rings)]) + "\n"


def ring_toml(ring: Ring) -> str:
    lines = ["[[rings]]", f'name = "{ring.name}"']
    if ring.standby:
        lines.append(f"standby = {json.dumps(ring.standby)}")
    lines.append("stages = [")
    for stage in ring.stages:
        quoted = json.dumps(stage.device, ensure_ascii=False)
        device = f", device = {quoted}" if stage.device else ""
        lines.append(f'  {{ host = "{stage.host}", layers = "{stage.layers_text}"{device} }},')
    return "\n".join([*lines, "]"])


def _rows(text: str) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield the rows below the header, which is the first row that names a ring and a host."""
    for delimiter in DELIMITERS:
        reader = csv.reader(
            io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True
        )
        header: list[str] = []
        try:
            for row in reader:
                cells = [cell.strip() for cell in row]
                where = f"line {reader.line_num}"
                names = [cell.lower() for cell in cells]
                if {"ring", "host"} <= set(names):
                    header = _checked(names, where)
                elif header and any(cells) and not cells[0].startswith("#"):
                    if any(cells[len(header) :]):
                        raise PlanError(f"{where}: more cells than the header has")
                    yield where, dict(zip(header, cells, strict=False))
        except csv.Error as error:
            raise PlanError(f"line {reader.line_num}: {error}") from error
        if header:
            return
    raise PlanError("found no header row with the columns 'ring' and 'host'")


def _checked(header: list[str], where: str) -> list[str]:
    """Other columns are the operator's notes, but a misspelt one must not be taken for those."""
    for name in COLUMNS:
        if header.count(name) > 1:
            raise PlanError(f"{where}: two columns are named {name!r}")
        if name not in header and (close := difflib.get_close_matches(name, header, 1, 0.75)):
            raise PlanError(f"{where}: unknown column {shown(close[0])}; did you mean {name!r}?")
    return header
