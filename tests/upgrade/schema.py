"""What two releases must agree on, and the record of the last one.

    python -m tests.upgrade.schema COMMIT

Run that in a checkout of a release, once it is made. The next release's tests start from it.
"""

import json
import mmap
import sys
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
from msgspec import inspect

from ringserve import __version__
from ringserve.backends.answer import Options
from ringserve.backends.features import Sampling
from ringserve.backends.memory import aligned_copy
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.keeper import handover, holdings, staging
from ringserve.host.keeper import messages as keeper
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.weights import pack, unpack
from ringserve.idempotency import rules as keys
from ringserve.loader.journal import records as journal
from ringserve.loader.journal import stored
from ringserve.log import copy, disk, messages, records
from ringserve.log.etcd import peers, requests, tail
from ringserve.protocol import control, handshake, operator, sessions, state_file, usage, weights
from ringserve.protocol.health import Pulse
from ringserve.protocol.memo import Memo
from ringserve.usage import accounting, history, record, runs, tables
from tests.backends.models import tiny_model

LAST = Path(__file__).with_name("last-release.json")
LINKS = {
    "greeting": handshake.Hello | handshake.Rejected | Pulse,
    "agent to loader": control.AgentToLoader,
    "loader to agent": control.LoaderToAgent,
    "gateway to loader": control.GatewayToLoader,
    "loader to gateway": control.LoaderToGateway | control.Verify | weights.Shares,
    "command to loader": operator.OperatorToLoader | operator.Backup,
    "loader to command": operator.LoaderToOperator | operator.BackupPiece,
    "gateway to head": sessions.GatewayToHead | usage.Delivered | usage.Unjournaled,
    "head to gateway": sessions.HeadToGateway,
    "to the ledger": usage.NodeToLedger | usage.OperatorToLedger,
    "from the ledger": usage.LedgerToNode | usage.LedgerToOperator,
    "loader to holder": disk.Request | messages.Idle | messages.Leaving,
    "holder to loader": disk.Answer | messages.Machine | messages.Leaving,
    "weights": weights.Supply | weights.Want | weights.Invitation,
}
"""Each may gain kinds of message."""
OTHERS = {
    "between loaders": tuple[peers.Summary, peers.Page, requests.Head],
    "sampler": Sampling,
    "log": records.Record,
    "journal": journal.Entry,
    "keys": keys.Batch,
    "ledger": tuple[history.Changes, accounting.Request, runs.Account],
    "usage log": tuple[usage.Entry, record.Label],
    "memo": Memo,
}
"""Stored data, and what messages carry as bytes."""
FIXED = {"Move", "Record", "Inventory", "Pin", "Options", "Choices", "Sampling"}
"""These are signed or hashed as they are encoded, or decide an answer. No field may be ignored."""
KEPT = tuple[keeper.Hold, holdings.StageNote, staging.WeightsNote]


def constants():
    return {
        "wire": handshake.WIRE_VERSION,
        "journal": stored.FORMAT,
        "log": copy.FORMAT,
        "etcd": tail.FORMAT,
        "assignment": state_file.VERSION,
        "ledger": [
            history.FORMAT,
            {name: " ".join(sql.split()) for name, sql in tables.TABLES.items()},
        ],
        "rows in usage": [str(usage.RANGE), str(record.ENTRY)],
    }


def kept_bytes():
    """A digest of each back end's weights and cache, as the next release's stage would get them."""
    digests = {}
    with TemporaryDirectory() as scratch:
        tiny_model(Path(scratch, "llama"))
        write_model(Path(scratch, "stand-in"), layers=2, seed=1)
        for folder in sorted(Path(scratch).iterdir()):
            backend = backend_for(folder)
            pin = backend.pin(folder, {})
            what = folder, pin, range(pin.layers)
            packed = b"".join(pack(backend.layout(*what), backend.read_weights(*what)))
            layout, arrays = unpack(memoryview(aligned_copy(np.frombuffer(packed, "u1"), "u1")))
            cache = mmap.mmap(-1, cache_bytes(layout, 4))
            blocks = Blocks(memoryview(cache), layout, 4)
            stage = backend.open_slice(
                *what, weights=arrays, cache=blocks.planes, blocks=4, device="", settings={}
            )
            table = sequence_table(range(1, 33), Options(1), [1, 2])
            stage.run([(table, np.zeros((len(table), pin.row_bytes), np.uint8))])
            digests[folder.name] = sha256(packed + cache[:]).hexdigest()[:16]
    return digests


def described(kind, structs):
    """The type as JSON, with the names of the structs that this adds to `structs`."""
    if isinstance(kind, inspect.Metadata):
        return described(kind.type, structs)
    if isinstance(kind, inspect.StructType):
        name = f"{kind.cls.__module__.removeprefix('ringserve.')}.{kind.cls.__name__}"
        if name not in structs:
            structs[name] = {"tag": kind.tag, "array": kind.array_like, "fields": {}}
            for field in kind.fields:
                own = structs[name]["fields"][field.encode_name] = [described(field.type, structs)]
                if not field.required:
                    made = field.default_factory
                    default = field.default if made is msgspec.NODEFAULT else made()
                    own.append(_default(default))
        return {"struct": name}
    if isinstance(kind, inspect.EnumType):
        return sorted(each.value for each in kind.cls)
    if isinstance(kind, inspect.NamedTupleType):
        return [described(field.type, structs) for field in kind.fields]
    if isinstance(kind, inspect.Type):
        parts = msgspec.structs.asdict(kind).items()
        parts = {key: described(value, structs) for key, value in parts if value is not None}
        name = type(kind).__name__.removesuffix("Type").lower()
        return {name: parts} if parts else name
    return [described(each, structs) for each in kind] if isinstance(kind, tuple) else kind


def _default(value):
    if isinstance(value, msgspec.Struct):  # Its own fields have theirs.
        return "a struct"
    return "this release" if value == __version__ else repr(value)


def schema(links=LINKS, others=OTHERS):
    structs = {}

    def each_of(kinds):
        return [described(kind, structs) for kind in getattr(kinds, "types", [kinds])]

    found = {
        "constants": constants(),
        "links": {name: each_of(inspect.type_info(kinds)) for name, kinds in links.items()},
        "others": {name: described(inspect.type_info(it), structs) for name, it in others.items()},
        "memory": [handover.MEMORY_FORMAT, described(inspect.type_info(KEPT), structs)],
        "structs": structs,
    }
    if hello := structs.get("protocol.handshake.Hello"):
        hello["fields"]["purpose"] = ["str"]  # The handshake refuses one that it does not know.
    return json.loads(json.dumps(found))


def breaches(old, new):
    """Each change that is more than an added message, or an added field with a default."""
    found, seen = [], set()

    def compare(where, then, now):
        is_alike = type(then) is type(now)
        if is_alike and isinstance(then, dict) and then.keys() == now.keys() == {"struct"}:
            compare_structs(then["struct"], now["struct"])
        elif is_alike and isinstance(then, dict) and then.keys() == now.keys():
            for key in then:
                compare(where, then[key], now[key])
        elif is_alike and isinstance(then, list) and len(then) == len(now):
            for pair in zip(then, now, strict=True):
                compare(where, *pair)
        elif then != now:
            found.append(f"{where} was {then}, and is {now}")

    def compare_structs(old_name, name):
        if (old_name, name) in seen:
            return
        seen.add((old_name, name))
        then, now = old["structs"][old_name], new["structs"][name]
        compare(f"the encoding of {name}", [then["tag"], then["array"]], [now["tag"], now["array"]])
        for field, kind in then["fields"].items():
            compare(f"{name}.{field}", kind, now["fields"].get(field, "gone"))
        if then["array"] and [*now["fields"]][: len(then["fields"])] != [*then["fields"]]:
            found.append(f"{name} is an array, so its fields must keep their places")
        for field in sorted(now["fields"].keys() - then["fields"].keys()):
            if len(now["fields"][field]) == 1:
                found.append(f"{name}.{field} is new, and has no default")
            elif name.rpartition(".")[2] in FIXED:
                found.append(f"{name}.{field} is new, and the last release would ignore it")

    for link, kinds in old["links"].items():
        by_tag = {new["structs"][kind["struct"]]["tag"]: kind for kind in new["links"][link]}
        for kind in kinds:
            tag = old["structs"][kind["struct"]]["tag"]
            compare(f"{tag} from {link}", kind, by_tag.get(tag, "gone"))
    for part in ("constants", "others"):
        for name, then in old[part].items():
            compare(name, then, new[part].get(name, "gone"))
    if old["memory"][0] == new["memory"][0]:
        compare(
            "what the keeper holds, with no new MEMORY_FORMAT,", old["memory"][1], new["memory"][1]
        )
    return found


if __name__ == "__main__":
    today = schema()
    lines = (
        f"{json.dumps(name)}: {json.dumps(each)}" for name, each in today.pop("structs").items()
    )
    head = json.dumps(
        {"version": __version__, "commit": sys.argv[1], "kept": kept_bytes(), **today}
    )
    LAST.write_text(f'{head[:-1]}, "structs": {{\n' + ",\n".join(lines) + "\n}}\n")
