"""Reads a plan file, and pins the model that it names."""

import logging
import os
from collections.abc import Callable
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from ringserve.backends.folder import CONFIG, is_present, read_config
from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.inventory import Inventory
from ringserve.backends.pieces import MANIFEST, take_inventory, unchanging
from ringserve.backends.registry import (
    backend_for,
    backend_named,
    footprint,
    is_built_in,
    renewed,
)
from ringserve.protocol.plan.file import naming, read_file
from ringserve.protocol.plan.fit import check_fit
from ringserve.protocol.plan.parse import check_depth, own_settings, parse_plan, parse_toml
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.url import is_url, public
from ringserve.protocol.plan.values import PlanError
from ringserve.weights import hub, manifest
from ringserve.weights.download import download
from ringserve.weights.freshness import Look, View, compare, take_traits, view, written_at_source
from ringserve.weights.manifest import Manifest
from ringserve.weights.remote import MissingError, Source
from ringserve.weights.uploads import Release, Written, partly_replaced, shards_of, uneven

log = logging.getLogger(__name__)

Earlier = Callable[[Plan], Release | None]
"""Gives what the cluster last loaded from this plan's source."""


def make_manifest(path: Path) -> Manifest:
    with naming(path):
        made, files = _pin_model(path, parse_plan(parse_toml(read_file(path))), with_traits=True)
    if doubt := uneven(files):
        log.warning("%s; this manifest says that the shards belong together", doubt)
    return made


def _pin_model(
    path: Path, written: Plan, *, with_traits: bool = False
) -> tuple[Manifest, dict[str, Written]]:
    """Also give the files' versions, unless something says that they belong together."""
    base = path.absolute().parent
    with ExitStack() as held:
        folder = resolve_model(written.model, base, written.reload.place_s, held)
        return _pin_folder(folder, written, base, with_traits)


def _pin_folder(
    folder: Path, written: Plan, base: Path, with_traits: bool
) -> tuple[Manifest, dict[str, Written]]:
    backend, model = backend_for(folder), public(written.model)
    settings = own_settings(written.settings, backend.settings_table)
    with unchanging(folder) as read:
        pin = backend.pin(folder, settings)
        inventory = take_inventory(backend, folder, pin)
        read.update(dict(inventory.files))
        if is_url(model):
            inventory = replace(inventory, copy=str(folder))
        elif hub.is_name(model, base):
            inventory = replace(inventory, hub=hub.commit_url(model, folder.name))
        traits = take_traits(folder, inventory) if with_traits else {}
        files = {name: written_at_source(folder, inventory, name) for name, _ in inventory.files}
        # A commit is whole, and a manifest that is being made replaces the folder's.
        is_whole = inventory.hub or (not with_traits and _check_own_manifest(folder, inventory))
    where = model if is_url(model) else str(folder)
    pin = replace(pin, inventory=inventory)
    link = "" if is_url(model) or inventory.hub else str(base / Path(model).expanduser())
    made = Manifest(model=model, folder=where, link=link, settings=settings, pin=pin, traits=traits)
    return made, {} if len(shards_of(files)) < 2 or is_whole else files


def _refuse_half_upload(files: dict[str, Written], pin: Pin, before: Release | None) -> None:
    assert pin.inventory
    if doubt := uneven(files) or (before and partly_replaced(files, pin.inventory, before)):
        touch = "`touch` them all or " * all(each.modified for each in shards_of(files).values())
        raise PlanError(
            f"{doubt}; let the upload end, or if these shards belong together, {touch}"
            f"put the output of `ringserve plan manifest` beside them as {MANIFEST}"
        )


def _check_own_manifest(folder: Path, inventory: Inventory) -> bool:
    """Whether the folder has one. It is refused if it differs from the files just pinned."""
    if not is_present(path := folder / MANIFEST):
        return False
    with naming(path):
        found = manifest.decode(read_file(path))
    if not (listed := found.pin.inventory):
        return False
    if listed.digest() == inventory.digest():
        if not found.traits:
            return True
        listed = replace(listed, pieces=())  # They need no second read.
    seen = view(Look(str(folder), listed, found.traits))
    for change in *seen.changed.values(), *seen.missing:
        raise PlanError(
            f"{change} has changed since {path} was made, so the model may be only partly "
            "uploaded; let the upload end, or make that again"
        )
    return not seen.unread


def _published_manifest(written: Plan) -> Manifest | None:
    """The one beside a model that is behind a URL. It saves reading the whole model to pin it."""
    if not is_url(written.model):
        return None
    source = Source(written.model, written.reload.place_s)
    name = f"{source.url}/{MANIFEST}"
    try:
        text = source.read(MANIFEST).decode("utf-8-sig", "replace")
    except MissingError:
        return None
    with naming(name):
        found = manifest.decode(text)
    found = _for_plan(found, name, written)
    inventory = found.pin.inventory
    assert inventory
    _refuse_stale(name, seen := compare(source, Look(source.url, inventory, found.traits)))
    if seen.unread:
        raise ModelError(seen.unread)
    # Whoever publishes a model names its bytes, but no folder or other URL for nodes to read.
    return replace(found, pin=replace(found.pin, inventory=replace(inventory, copy="", hub="")))


def _read_manifest(path: Path, written: Plan) -> Manifest:
    with naming(path):
        found = manifest.decode(read_file(path))
    return _for_plan(found, path, written)


def _check_fresh(
    path: Path,
    given: Manifest,
    written: Plan,
    base: Path,
) -> None:
    if not (inventory := given.pin.inventory):
        return
    model, patience_s = written.model, written.reload.place_s
    look = here = Look(model, inventory, given.traits, patience_s)
    where = ""
    if inventory.hub and (local := base / model).is_dir():  # The name now means that folder.
        as_folder = replace(look, model=str(local), inventory=replace(inventory, hub=""))
        _refuse_stale(path, view(as_folder), f"in {local} on this machine, ")
    if not (is_url(model) or inventory.hub):
        # A link may lead elsewhere than it did when the manifest was made.
        link = model if Path(model).is_absolute() else given.link
        look = replace(look, model=link or given.folder)
        if not hub.is_name(model, base) and (meant := resolve_model(model, base)).is_dir():
            folder = str(meant)
        elif os.path.isdir(link):
            folder = os.path.realpath(link)
        elif link or given.folder.endswith(os.path.normpath(model).lstrip("~./")):
            folder = given.folder
        else:
            raise PlanError(f"{path} does not say where the link {model} is; make that again")
        here = replace(look, model=folder)
        where = f"in {here.model} on this machine, "
    _refuse_stale(path, seen := view(here), where)
    if seen.unread:
        log.warning("%s was not compared with the model: %s", path, seen.unread)


def _refuse_stale(
    name: Path | str, seen: View, where: str = "", *, of_a_copy: bool = False
) -> None:
    cure = "make that again" + ", or move that copy away if it is old or damaged" * of_a_copy
    for change in seen.changed.values():
        raise PlanError(f"{where}{change} has changed since {name} was made; {cure}")


def _for_plan(found: Manifest, path: Path | str, written: Plan) -> Manifest:
    if is_url(written.model):  # It may have been made from a folder that was then uploaded.
        if found.pin.inventory is UNSET:
            raise PlanError(f"{path} lists no files, so hosts cannot fetch by it; make it again")
        found = replace(found, folder=public(written.model))
    elif found.model != written.model:
        raise PlanError(f"its model is {written.model!r}, but {path} is of {found.model!r}")
    table = backend_named(found.pin.backend).settings_table
    if own_settings(written.settings, table) != found.settings:
        raise PlanError(f"its [{table}] table has changed since {path} was made; make that again")
    pin = renewed(found.pin)
    if pin.date:
        pin = replace(pin, date=datetime.now(UTC).date().isoformat())
    return replace(found, pin=pin)


def private_url(path: Path) -> str:
    """The plan's `model`, if that is a URL, with any credentials. `read_plan` leaves those out."""
    with naming(path):
        model = parse_plan(parse_toml(read_file(path))).model
    return model if is_url(model) else ""


def read_plan(
    path: Path,
    manifest_path: Path | None = None,
    earlier: Earlier = lambda _: None,
) -> tuple[Plan, Pin]:
    """The model's digests come from the manifest if there is one, and else from its folder."""
    with naming(path):
        document = parse_toml(read_file(path))
        written = parse_plan(document)
        if not manifest_path:
            published = _published_manifest(written)
            model, files = (published, {}) if published else _pin_model(path, written)
            plan = _completed(document, written, model)
            if files:
                _refuse_half_upload(files, model.pin, earlier(plan))
            return plan, model.pin
        model = _read_manifest(manifest_path, written)
        plan = _completed(document, written, model)
        _check_fresh(manifest_path, model, written, path.absolute().parent)
        return plan, model.pin


def outline_plan(path: Path) -> tuple[Plan, Pin, dict[tuple[range, str], Footprint]]:
    """Read a plan and only its model's config.json. Give what each slice takes on its device."""
    with naming(path), TemporaryDirectory() as scratch:
        document = parse_toml(read_file(path))
        written, base = parse_plan(document), path.absolute().parent
        if is_url(written.model):
            folder = Path(scratch)
            (folder / CONFIG).write_bytes(Source(written.model).read(CONFIG))
        elif hub.is_name(written.model, base):
            folder = hub.download(written.model, base, config_only=True)
        else:
            folder = resolve_model(written.model, base)
        backend, name = backend_for(folder), public(written.model)
        settings = own_settings(written.settings, backend.settings_table)
        if not (pin := backend.outline(folder, settings)):
            raise PlanError(f"the back end of {name} cannot size it from {CONFIG} alone")
        model = Manifest(model=name, folder=name, settings=settings, pin=pin)
        plan = _completed(document, written, model)
        slices = {(stage.layers, stage.device) for ring in plan.rings for stage in ring.stages}
        return plan, pin, {each: footprint(folder, pin, *each) for each in slices}


def _completed(document: dict[str, Any], written: Plan, model: Manifest) -> Plan:
    """Check all of a plan that depends on its model, and fill in the defaults that do."""
    plan, pin = replace(written, model=model.folder, settings=model.settings), model.pin
    check_depth(plan, pin.layers)
    for ring in plan.rings:
        for index, stage in enumerate(ring.stages):
            with naming(f"ring {ring.name}, stage {index}"):
                backend_named(pin.backend).check_device_name(stage.device)
    if pin.cache_rows and "cache_rows" not in document.get("limits", {}):
        # The default suits the stand-in. With a real model's rows it would outgrow a host's memory.
        longest = min(plan.limits.context_tokens, pin.context_tokens or plan.limits.context_tokens)
        rows = max(longest, min(plan.limits.cache_rows, pin.cache_rows))
        plan = replace(plan, limits=replace(plan.limits, cache_rows=rows))
    check_fit(plan, pin)
    return plan


def resolve_model(
    text: str, base: Path, patience_s: float = 0, held: ExitStack | None = None
) -> Path:
    """Return the absolute folder that a plan's `model` value means. It need not exist here.

    A Hugging Face name or a URL is downloaded first. A URL's copy stays as it is while `held` is
    open.
    """
    if is_url(text):
        with ExitStack() as own:
            return download(Source(text, patience_s), _needs_plug_in, held or own)
    if hub.is_name(text, base):
        return hub.download(text, base)
    return (base / Path(text).expanduser()).resolve()


def _needs_plug_in(folder: Path) -> bool:
    return not is_built_in(read_config(folder).get("model_type"))
