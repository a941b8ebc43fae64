"""Has the nodes compare a manifest with a model that the command cannot reach.

- The loader's folder decides, as the command's does. If it lacks files, every host is asked. Any
  copy that differs refuses the manifest: it may be old or damaged, but it may as well be newer.
- Until each file has been found, hosts are asked a few at a time, because each may read the whole
  model from one shared disk.
- A manifest passes uncompared only if no node has such a folder, so that the plan can mean no
  other weights.
"""

from msgspec.structs import replace

from ringserve.backends.freshness import View
from ringserve.backends.remote import has_credentials, is_url
from ringserve.loader.review import Review, listed, placement_s
from ringserve.protocol.control import Verify
from ringserve.protocol.operator import CheckManifest, Compared, Progress
from ringserve.system.errors import RingserveError

NEXT_HOST_S = 10.0
"""One more host is asked this often, so that a stalled disk holds nothing up."""
SLOWEST_BYTES_PER_S = 10_000_000


def check(review: Review, request: CheckManifest, link: int) -> Compared | Progress:
    look, waited_s = request.look, review.waited("request", link)
    sizes = {name: size for name, size in look.inventory.files if size}
    is_shared = is_url(look.model) or bool(look.inventory.hub)
    if request.own.stalled and not is_shared:  # Its copy may be the only new one.
        raise RingserveError(
            f"the manifest may be stale: the loader's disk does not answer for {look.model}; "
            "mend that, or run the command where it can read the model"
        )
    findings = _Findings(set(sizes))
    findings.add("the loader", request.own, decides=True)

    def question() -> Verify:
        asked = replace(look, stamps=dict(findings.stamps))
        return Verify(0, replace(request.plan, rings=()), request.pin.bare, look=asked)

    hosts = _hosts(review, request)
    answers, silent, awaited = 0, review.fleet.silent(sorted(hosts)), []
    for rank, host in enumerate(sorted(hosts.difference(silent))):
        if findings.are_final:
            break
        is_due = not findings.due or rank <= 2 * answers + waited_s / NEXT_HOST_S
        answer = review.verify(link, review.fleet.agents[host], question) if is_due else None
        if answer and answer.view:
            answers += 1
            findings.add(f"host {host}", answer.view, decides=is_shared)
        else:
            awaited.append(host)
    if findings.are_final:
        return Compared(View(changed=findings.changed))
    unheard = listed("host", silent + awaited) if silent or awaited else ""
    waiting = Progress(f"waiting for {unheard} to compare the manifest with the model")
    if not findings.due:  # A host that is lost or hung must not stop every load.
        limit_s = 2 * review.first(("manifest found", link), waited_s) + NEXT_HOST_S
        return waiting if awaited and waited_s < limit_s else Compared(View(unheard=unheard))
    deleted = {name: what for name, what in findings.missing.items() if name in findings.due}
    if unheard:
        limit_s = placement_s(request.plan, request.pin) + sum(sizes.values()) / SLOWEST_BYTES_PER_S
        if waited_s < limit_s:
            return waiting
        if not deleted:
            raise RingserveError(
                f"the manifest may be stale: {unheard} did not compare it with the model within "
                f"{limit_s:.0f} s, and no other node can"
            )
    if is_shared:
        raise RingserveError(f"no node can compare the manifest with the model: {findings.unread}")
    return Compared(View(changed=deleted, unread="no node has all of its files"))


def _hosts(review: Review, request: CheckManifest) -> set[str]:
    """Those to ask. A URL's credentials go only to hosts that would get them in order to fetch."""
    if is_url(request.look.model) and has_credentials(request.look.model):
        return {host for ring in request.plan.rings for host in (*ring.hosts, *ring.standby)}
    return {*review.fleet.agents, *review.fleet.silent(review.state.agents)}


class _Findings:
    def __init__(self, files: set[str]) -> None:
        self.due = files
        self.changed: dict[str, str] = {}
        self.missing: dict[str, str] = {}
        self.stamps: dict[str, str] = {}
        self.unread = ""
        self.are_final = False

    def add(self, node: str, view: View, *, decides: bool) -> None:
        """`decides`: no other copy counts, if every file has now been found."""
        where = f"as {node} sees the model, "
        self.due -= view.same
        self.changed |= {name: where + what for name, what in view.changed.items()}
        self.missing = {name: where + name for name in view.missing} | self.missing
        self.stamps = view.stamps | self.stamps
        self.unread = f"{node}: {view.unread}"
        self.are_final = bool(self.changed) or (decides and not self.due)
