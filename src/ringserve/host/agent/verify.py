"""Checks for the loader whether this host could take its part in a plan, and starts nothing.

The weights are read in a process of their own, so that a bad file cannot stop the agent.
"""

import asyncio

from ringserve.host.agent.children import Children
from ringserve.host.stage.messages import Failed, Inspect, Ready, StageMessage
from ringserve.protocol.control import Verified, Verify
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import try_dials
from ringserve.system import host_memory
from ringserve.weights.courier import Courier


async def verify(
    question: Verify, identity: Identity, children: Children, courier: Courier
) -> Verified:
    plan = question.plan
    slices = [
        (stage.first_layer, stage.last_layer, stage.device)
        for ring in plan.rings
        for stage in ring.stages
        if stage.host == identity.name
    ]
    layers = {layer for first, last, _ in slices for layer in range(first, last + 1)}
    folder = await courier.folder(plan, question.pin, layers) if layers else ""
    job = Inspect(str(folder), question.pin, slices)
    result, unreachable = await asyncio.gather(
        _inspect(job, children), try_dials(identity, question.dial)
    )
    error = result.error if isinstance(result, Failed) else ""
    lacks_files = isinstance(result, Failed) and result.lacks_files
    if lacks_files:
        error = courier.stock.failure(plan.model, question.pin, layers) or error
        courier.doubt(question.pin)
    footprints = result.footprints if isinstance(result, Ready) else ()
    available_bytes, total_bytes = await asyncio.to_thread(host_memory.available_and_total)
    return Verified(
        question.question,
        error,
        unreachable,
        available_bytes=available_bytes,
        total_bytes=total_bytes,
        footprints=footprints,
        lacks_files=lacks_files,
    )


async def _inspect(job: Inspect, children: Children) -> StageMessage:
    if not job.slices:
        return Ready()  # The question is only about links, and each standby brings one.
    said: list[StageMessage] = [Failed("the process that checked the weights died")]
    exited = asyncio.Event()
    try:
        children.spawn(job, (), lambda pid: None, said.append, exited.set)
    except OSError as cause:
        return Failed(f"cannot start a process: {cause}")
    await exited.wait()
    return said[-1]
