"""Asks the nodes whether they could run a placement, and starts nothing.

`check --hosts`, a swap and a move all ask here. A swap stops the old ring before the new one can
be tried, and a move takes stages from a ring that works, so each must find what it can beforehand.
"""

from collections.abc import Collection, Hashable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.host.health.links import links
from ringserve.loader.fleet import Node
from ringserve.loader.review import Review, cannot_reach, listed
from ringserve.protocol.control import Load, Verified, Verify
from ringserve.protocol.plan.schema import Plan, Ring


@dataclass
class Findings:
    answers: list[tuple[Node, Verified]] = field(default_factory=list)
    unanswered: list[Node] = field(default_factory=list)
    silent_hosts: list[str] = field(default_factory=list)

    def add(self, node: Node, answer: Verified | None) -> None:
        if answer:
            self.answers.append((node, answer))
        else:
            self.unanswered.append(node)

    @property
    def error(self) -> str:
        """A fault in a node's files or devices. Waiting does not mend it."""
        errors = (f"{node}: {answer.error}" for node, answer in self.answers if answer.error)
        return next(errors, "")

    @property
    def failed_dial(self) -> str:
        failed = ((node, each) for node, answer in self.answers for each in answer.unreachable)
        return next((cannot_reach(*failure) for failure in failed), "")

    @property
    def obstacle(self) -> str:
        """Anything else that keeps the placement from passing."""
        if self.silent_hosts:
            return f"no contact with {listed('host', self.silent_hosts)}"
        if self.failed_dial:
            return self.failed_dial
        if hosts := [node.name for node in self.unanswered if node.role == "agent"]:
            return f"verifying the weights and links of {listed('host', hosts)}"
        if gateways := [node.name for node in self.unanswered]:
            return f"verifying the tokenizer and links of {listed('gateway', gateways)}"
        return ""


def ask(
    review: Review, purpose: Hashable, plan: Plan, pin: Pin, *, weights: bool, speeds: bool = False
) -> Findings:
    """Put the questions that are still open. Without `weights`, hosts check only their links."""
    rings: dict[str, list[Ring]] = {}
    dials: dict[str, list[str]] = {}
    for ring in plan.rings:
        for host in ring.hosts:
            rings.setdefault(host, []).append(ring)
        for dialler, host in sorted(links(ring)):
            dials.setdefault(dialler, []).append(host)
    findings = Findings(silent_hosts=review.fleet.silent(rings))
    for host, own in rings.items():
        if agent := review.fleet.agents.get(host):
            share = replace(plan, rings=tuple(own) if weights else ())
            hops = (hop for ring in own for hop in pairwise(ring.stage_hosts)) if speeds else ()
            timed = {receiver for sender, receiver in hops if sender == host}
            question = partial(_question, review, share, pin, dials.get(host, ()), timed)
            findings.add(agent, review.verify(purpose, agent, question))
    heads = [ring.head for ring in plan.rings]
    question = partial(_question, review, replace(plan, rings=plan.rings[:1]), pin, heads)
    for gateway in review.fleet.gateways.values():
        findings.add(gateway, review.verify(purpose, gateway, question))
    return findings


def ask_standby(
    review: Review, purpose: Hashable, plan: Plan, pin: Pin, agent: Node
) -> Verified | None:
    """Have a standby verify the weights of every stage in the rings that name it."""

    def question() -> Verify:
        rings = [ring for ring in plan.rings if agent.name in ring.standby]
        taken = {ring.placed_on([agent.name] * len(ring.stages)).stages: ring for ring in rings}
        alone = tuple(replace(ring, stages=stages) for stages, ring in taken.items())
        return Verify(0, replace(plan, rings=alone), pin)

    return review.verify(purpose, agent, question)


def ask_standby_links(
    review: Review, purpose: Hashable, plan: Plan, pin: Pin, standby: Node
) -> Findings:
    """Test the links both ways between a standby and its rings' hosts, and from each gateway."""
    fleet = review.fleet
    hosts = {host: None for r in plan.rings if standby.name in r.standby for host in r.hosts}
    no_stages = replace(plan, rings=())
    outward = partial(_question, review, no_stages, pin, list(hosts))
    inward = partial(_question, review, no_stages, pin, [standby.name])
    purpose = (purpose, "links", standby.name, review.state.agents[standby.name])
    findings = Findings()
    findings.add(standby, review.verify(purpose, standby, outward))
    agents = [fleet.agents[host] for host in hosts if host in fleet.agents]
    for node in (*agents, *fleet.gateways.values()):
        findings.add(node, review.verify(purpose, node, inward))
    return findings


def can_dial(review: Review, purpose: Hashable, load: Load, node: Node, host: str) -> bool | None:
    """Whether the node can dial the host, or None until it has tried."""
    question = partial(_question, review, replace(load.plan, rings=()), load.pin, [host])
    answer = review.verify((purpose, host), node, question)
    return not answer.unreachable if answer else None


def time_link(review: Review, purpose: Hashable, load: Load, start: str, end: str) -> float | None:
    """The bytes of rows a second from one host to another, 0 if none pass, or None until known."""
    agent = review.fleet.agents.get(start)
    question = partial(_question, review, replace(load.plan, rings=()), load.pin, [end], [end])
    answer = review.verify(purpose, agent, question) if agent else None
    if answer is None:
        return None
    return answer.speeds[end].bytes_per_s if end in answer.speeds else 0


def _question(
    review: Review, plan: Plan, pin: Pin, hosts: Sequence[str], timed: Collection[str] = ()
) -> Verify:
    addresses = {host: review.state.agents[host] for host in hosts if host in review.fleet.agents}
    if not plan.rings:  # Every gateway is asked about every standby, and digests are large.
        pin = replace(pin.bare, digests={})
    return Verify(0, plan, pin, addresses, tuple(host for host in addresses if host in timed))
