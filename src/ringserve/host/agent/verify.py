"""Checks for the loader whether this host could take its part in a plan, and starts nothing.

The weights are read in a process of their own, so that a bad file cannot stop the agent.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from ringserve.host.agent.children import Children
from ringserve.host.stage.messages import Failed, Inspect, Ready, StageMessage
from ringserve.protocol.control import Verified, Verify
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import try_dials
from ringserve.system import host_memory


async def verify(
    question: Verify, identity: Identity, children: Children, model_root: Path | None
) -> Verified:
    plan = question.plan
    slices = [
        (stage.first_layer, stage.last_layer, stage.device)
        for ring in plan.rings
        for stage in ring.stages
        if stage.host == identity.name
    ]
    folder = str(plan.model_folder(model_root))
    job = Inspect(folder, question.pin, slices)
    result, unreachable = await asyncio.gather(
        _inspect(job, children), try_dials(identity, question.dial)
    )
    error = result.error if isinstance(result, Failed) else ""
    footprints = result.footprints if isinstance(result, Ready) else ()
    available_bytes = total_bytes = 0
    with suppress(OSError):  # A host that is out of descriptors must still answer, to say so.
        available_bytes, total_bytes = await asyncio.to_thread(host_memory.available_and_total)
    return Verified(
        question.question,
        error,
        unreachable,
        available_bytes=available_bytes,
        total_bytes=total_bytes,
        footprints=footprints,
    )


async def _inspect(job: Inspect, children: Children) -> StageMessage:
    said: list[StageMessage] = [Failed("the process that checked the weights died")]
    exited = asyncio.Event()
    try:
        children.spawn(job, (), lambda pid: None, said.append, exited.set)
    except OSError as cause:
        return Failed(f"cannot start a process: {cause}")
    await exited.wait()
    return said[-1]
