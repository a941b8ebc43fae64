"""Reads a plan, and pins the model that it names.

- A URL needs a manifest, which names the release. A hub commit is its own manifest.
- A folder is pinned as it stands, unless it changes meanwhile, differs from its own manifest, or
  has had only some of its weight files changed since it was last loaded.
"""

import logging
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from msgspec.structs import replace

from ringserve.backends.folder import CONFIG, USUAL_FILES, WEIGHT_SUFFIXES, is_present
from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.inventory import Inventory, is_within_folder
from ringserve.backends.pieces import MANIFEST, names_read, take_inventory, unchanging, weight_files
from ringserve.backends.registry import backend_for, backend_named, footprint, is_built_in, renewed
from ringserve.protocol.plan.file import naming, read_file
from ringserve.protocol.plan.fit import check_fit
from ringserve.protocol.plan.parse import check_depth, own_settings, parse_plan, parse_toml
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.url import is_url, public
from ringserve.protocol.plan.values import PlanError
from ringserve.weights import deltas, hub, manifest
from ringserve.weights.comparison import Folder, StaleError, compare
from ringserve.weights.manifest import Manifest, hash_files, take_traits
from ringserve.weights.remote import MissingError, RefusedError, Source

log = logging.getLogger(__name__)

Earlier = Callable[[str], Inventory | None]
"""Gives what the cluster last loaded from this folder or URL, or with this inventory's digest."""


def resolve_model(text: str, base: Path) -> Path:
    """The absolute folder that a path or a hub name means. A hub's model is downloaded first."""
    if hub.is_name(text, base):
        return hub.download(text, base)
    return (base / Path(text).expanduser()).resolve()


def make_manifest(path: Path, base: Path | None = None) -> Manifest:
    """With a `base`, also write deltas against that folder into the model's."""
    with naming(path):
        written = parse_plan(parse_toml(read_file(path)))
        if is_url(written.model):
            raise PlanError(f"a manifest is not made from a URL: {manifest.HOW_TO_PUBLISH}")
        made = _pin_folder(written, path.absolute().parent, publishes=True)
        if base is None:
            return made
        if made.inventory.hub:
            raise PlanError("a delta cannot be added to a hub's commit; copy it to a folder")
        backend = backend_for(base)
        old = take_inventory(backend, base, backend.pin(base, made.settings))
        return made.with_deltas(deltas.write(Path(made.folder), made.inventory, base, old))


def _pin_folder(written: Plan, base: Path, *, publishes: bool = False) -> Manifest:
    """A manifest to publish has traits, and omits spare weight files, which need no upload."""
    model = written.model
    folder, is_commit = resolve_model(model, base), hub.is_name(model, base)
    backend = backend_for(folder)
    settings = own_settings(written.settings, backend.settings_table)
    with unchanging(folder) as read, ThreadPoolExecutor(1) as ahead:
        # One file's hash takes one core, so it is begun first.
        likely = [name for name in filter(is_within_folder, read) if (folder / name).is_file()]
        hashing = ahead.submit(hash_files, folder, likely)
        pin = backend.pin(folder, settings)
        inventory = take_inventory(backend, folder, pin)
        read.update(inventory.names(), () if publishes or is_commit else _spare_weights(folder))
        sought = sorted(filter(is_within_folder, read))
        try:
            others = (name for name in {*sought} - {*likely} if (folder / name).is_file())
            hashed = *hashing.result(), *hash_files(folder, others)
            whole = tuple(sorted(hashed, key=lambda file: file.name))
            traits = dict.fromkeys(sought) | take_traits(folder, whole) if publishes else {}
        except OSError as error:
            raise ModelError(f"cannot read {error.filename}: {error.strerror}") from error
    url = hub.commit_url(model, folder.name) if is_commit else ""
    return Manifest(
        model=model,
        folder=str(folder),
        link="" if is_commit else str(base / Path(model).expanduser()),
        settings=settings,
        pin=replace(pin, inventory=replace(inventory, whole=whole, hub=url)),
        traits=traits,
    )


def _spare_weights(folder: Path) -> Iterator[str]:
    names = weight_files(path.name for path in folder.glob("*.safetensors"))
    return (name for name in names if os.access(folder / name, os.R_OK))


def _with_own_manifest(model: Manifest) -> Manifest:
    """Refuse a folder that differs from its manifest, and take that one's deltas."""
    folder, now = Path(model.folder), model.inventory
    if is_present(path := folder / MANIFEST) and (own := _read_manifest(path)).pin.inventory:
        compare(Folder(folder, now.whole), own, path)
        for name in sorted(dict(now.files).keys() - {file.name for file in own.files()}):
            raise StaleError(folder / name, "appeared", path)
        return model.with_deltas(own.inventory.deltas)
    return model


def refuse_half_replaced(model: str, pin: Pin, earlier: Earlier) -> None:
    """Refuse a plain folder in which only some weight files have changed since its last load."""
    folder, now = Path(model), pin.inventory
    if not now or now.hub or is_url(model) or is_present(folder / MANIFEST):
        return
    weights = {name for name in now.names() if name.endswith(WEIGHT_SUFFIXES)}
    if is_built_in(pin.backend):  # Its shards may have any names.
        weights |= now.names() - set(USUAL_FILES)
    if len(weights) < 2 or not (before := earlier(model)):
        return
    changed = weights & now.differing(before)
    if before.whole:  # A spare file that the last load did not see is no evidence.
        weights &= before.names() | changed
    else:  # A pin before 0.11.0 omits some shards, so those may well be unchanged.
        weights &= before.names() | names_read(folder)
        changed &= before.names()
    if changed and (left := weights - changed):
        raise PlanError(
            f"{min(changed)} has changed since {folder} was last loaded, and {min(left)} has not, "
            "so the model may be only partly uploaded; let the upload end, or if these files "
            f"belong together, save the output of `ringserve plan manifest` there as {MANIFEST}"
        )


def _read_manifest(path: Path) -> Manifest:
    with naming(path):
        return manifest.decode(read_file(path))


def _pin_url(written: Plan, given: Path | None, earlier: Earlier, *, amends: bool) -> Manifest:
    """With a manifest that is `given`, this machine need have no access to the source."""
    url, patience_s = public(written.model), written.reload.place_s
    name = given or f"{url}/{MANIFEST}"
    found = (
        _read_manifest(given) if given else manifest.published(Source(written.model, patience_s))
    )
    found, whole = _for_plan(found, name, written), found.files()
    with _unless_unreadable(given) if given else nullcontext():
        if given:
            with suppress(MissingError, RefusedError):  # Either is an answer.
                Source(written.model, probing=True).peek(CONFIG)
        source, before = Source(written.model, patience_s), earlier(url)
        if not amends and (not before or found.inventory.differing(before)):
            before = earlier(found.inventory.digest()) or before  # It may be an old one, copied.
        whole = compare(source, found, name, before, trusts_validators=amends or source.is_bucket)
    # Whoever publishes a model names its bytes, but no folder or other URL for nodes to read.
    inventory = replace(found.inventory, whole=whole, copy="", hub="")
    return replace(found, folder=url, pin=replace(found.pin, inventory=inventory))


def _pin_by_manifest(written: Plan, base: Path, path: Path) -> Manifest:
    """Of a folder or a hub name. It is compared with whatever this machine can see of that."""
    model, found = written.model, _read_manifest(path)
    if model not in (found.model, found.folder):
        raise PlanError(f"its model is {model!r}, but {path} is of {found.model!r}")
    found = _for_plan(found, path, written)
    if not found.pin.inventory:
        return found
    commit = found.inventory.hub
    places = [base / Path(model).expanduser()]
    places += [] if commit else [Path(found.link or found.folder)]
    with _unless_unreadable(path):
        for folder in places:
            if any(os.path.exists(folder / file.name) for file in found.files()):
                compare(Folder(folder.resolve()), found, path)
                return found
        if not commit:
            raise MissingError(f"this machine has none of its files in {places[-1]}")
        if hub.has_moved(model, commit):
            raise PlanError(f"{model} has changed since {path} was made; make that again")
    return found


@contextmanager
def _unless_unreadable(path: Path) -> Iterator[None]:
    try:
        yield
    except ModelError as error:
        log.warning("%s was not compared with the model: %s", path, error)


def _for_plan(found: Manifest, path: Path | str, written: Plan) -> Manifest:
    table = backend_named(found.pin.backend).settings_table
    if own_settings(written.settings, table) != found.settings:
        raise PlanError(f"its [{table}] table has changed since {path} was made; make that again")
    pin = renewed(found.pin)
    if pin.date:
        pin = replace(pin, date=datetime.now(UTC).date().isoformat())
    return replace(found, pin=pin)


def _gone(written: Plan, base: Path) -> str:
    """The plan's model as the journal names it, if that has been deleted, or else empty text."""
    if not is_url(written.model):
        folder = (base / Path(written.model).expanduser()).resolve()
        return "" if os.path.exists(folder) else str(folder)
    with suppress(ModelError):  # Reading the manifest then says what is wrong.
        try:
            Source(written.model, probing=True).peek(MANIFEST)
        except MissingError:
            return public(written.model)
    return ""


def private_url(path: Path) -> str:
    """The plan's `model`, if that is a URL, with any credentials. `read_plan` leaves those out."""
    with naming(path):
        model = parse_plan(parse_toml(read_file(path))).model
    return model if is_url(model) else ""


def read_plan(
    path: Path,
    manifest_path: Path | None = None,
    earlier: Earlier = lambda _: None,
    amended: Callable[[str], Pin | None] | None = None,
) -> tuple[Plan, Pin]:
    """An amendment keeps its weights, so `amended` gives their pin if their source has gone."""
    with naming(path):
        document = parse_toml(read_file(path))
        written, base = parse_plan(document), path.absolute().parent
        gone = _gone(written, base) if amended and not manifest_path else ""
        if amended and gone and (pin := amended(gone)):
            settings = own_settings(written.settings, backend_named(pin.backend).settings_table)
            model = Manifest(model=gone, folder=gone, settings=settings, pin=renewed(pin))
        elif is_url(written.model):
            model = _pin_url(written, manifest_path, earlier, amends=amended is not None)
        elif manifest_path:
            model = _pin_by_manifest(written, base, manifest_path)
        elif not (model := _pin_folder(written, base)).inventory.hub:
            model = _with_own_manifest(model)
            refuse_half_replaced(model.folder, model.pin, earlier)
        return _completed(document, written, model), model.pin


def outline_plan(
    path: Path, *, probing: bool = False
) -> tuple[Plan, Pin, dict[tuple[range, str], Footprint]]:
    """Read a plan and only its model's config.json. Give what each slice takes on its device."""
    with naming(path), TemporaryDirectory() as scratch:
        document = parse_toml(read_file(path))
        written, base = parse_plan(document), path.absolute().parent
        if is_url(written.model):
            folder = Path(scratch)
            (folder / CONFIG).write_bytes(Source(written.model, probing=probing).read(CONFIG))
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
