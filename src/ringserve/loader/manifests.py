"""Has the nodes compare a manifest with a model that the command cannot reach.

- A change in the loader's folder decides, as one in the command's does. Otherwise a file is fresh
  if any host has it, since another host's copy may be damaged or old.
- Hosts are asked a few at a time, because each may read the whole model from one shared disk.
- A manifest passes uncompared only if no node has such a folder, so that the plan can mean no
  other weights.
"""

from msgspec.structs import replace

from ringserve.backends.freshness import View
from ringserve.backends.remote import is_url
from ringserve.loader.review import Review, listed, placement_s
from ringserve.protocol.control import Verify
from ringserve.protocol.operator import CheckManifest, Compared, Progress
from ringserve.system.errors import RingserveError

NEXT_HOST_S = 10.0
"""One more host is asked this often, so that a stalled disk holds nothing up."""
SLOWEST_BYTES_PER_S = 10_000_000


def check(review: Review, request: CheckManifest, link: int) -> Compared | Progress:
    look, agents, waited_s = request.look, review.fleet.agents, review.waited("request", link)
    sizes = {name: size for name, size in look.inventory.files if size}
    is_shared = is_url(look.model) or bool(look.inventory.hub)
    question = Verify(0, replace(request.plan, rings=()), request.pin.bare, look=look)
    findings = _Findings(set(sizes), is_shared)
    findings.add("the loader", request.own)
    if request.own.changed:
        return Compared(View(changed=findings.changed))
    answers, unanswered = 0, review.fleet.silent(review.state.agents)
    for rank, host in enumerate(sorted(agents)):
        if findings.are_final:
            break
        is_due = rank <= 2 * answers + waited_s / NEXT_HOST_S
        answer = review.verify(link, agents[host], lambda: question) if is_due else None
        if answer and answer.view:
            answers += 1
            findings.add(f"host {host}", answer.view)
        else:
            unanswered.append(host)
    if unanswered and not findings.are_final:
        hosts = listed("host", unanswered)
        limit_s = placement_s(request.plan, request.pin) + sum(sizes.values()) / SLOWEST_BYTES_PER_S
        if waited_s < limit_s:
            return Progress(f"waiting for {hosts} to compare the manifest with the model")
        if not findings.changed:
            raise RingserveError(
                f"the manifest may be stale: {hosts} did not compare it with the model within "
                f"{limit_s:.0f} s, and no other node can"
            )
    if is_shared and not findings.are_final:
        raise RingserveError(f"no node can compare the manifest with the model: {findings.unread}")
    unread = "no node has all of its files" if findings.due else ""
    return Compared(View(changed=findings.changed, unread=unread))


class _Findings:
    def __init__(self, files: set[str], is_shared: bool) -> None:
        """`is_shared`: all nodes look at one source, so the first that reaches it decides."""
        self.due = files
        self.changed: dict[str, str] = {}
        self.unread = ""
        self._same: set[str] = set()
        self._is_shared = is_shared

    def add(self, node: str, view: View) -> None:
        self._same |= view.same
        self.due -= view.same
        self.unread = f"{node}: {view.unread}"
        changed = view.changed | {name: name for name in view.missing}
        found = {name: f"as {node} sees the model, {what}" for name, what in changed.items()}
        self.changed = {
            n: what for n, what in (found | self.changed).items() if n not in self._same
        }

    @property
    def are_final(self) -> bool:
        return self._is_shared if self.changed else not self.due
