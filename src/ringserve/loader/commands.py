"""Which module carries out each of an operator's requests."""

from ringserve.loader.failover import maintenance, placements
from ringserve.loader.journal import recovery
from ringserve.loader.review import Review
from ringserve.loader.rollout import amendments, loads, lookup
from ringserve.loader.status import summary
from ringserve.protocol import operator
from ringserve.protocol.operator import LoaderToOperator, OperatorToLoader


def handle(
    review: Review, request: OperatorToLoader, link: int, begun: bool, amended: int
) -> LoaderToOperator:
    """Each review calls this again, until the answer is no longer `Progress`."""
    match request:
        case operator.Save():
            return loads.save(review, request)
        case operator.Rollback():
            return loads.roll_back(review, request)
        case operator.Amend():
            return amendments.amend(review, request, amended, begun)
        case operator.Replace():
            return placements.replace_host(review, request, begun)
        case operator.Share():
            return loads.share(review, request, begun)
        case operator.Promote():
            return loads.promote(review, request)
        case operator.Abort():
            return loads.abort(review, request)
        case operator.Unload():
            return loads.unload(review, request)
        case operator.GetLoad():
            return lookup.fetch(review, request)
        case operator.Drain():
            return maintenance.drain(review, request, begun)
        case operator.Undrain():
            return maintenance.undrain(review, request, begun)
        case operator.AcceptGap():
            return maintenance.accept_gap(review, request)
        case operator.KeptDetails():
            return maintenance.kept_details(review, request, begun)
        case operator.WaiveKeys():
            return maintenance.waive_keys(review, request)
        case operator.Slow():
            return maintenance.slow(review, request, begun)
        case operator.CheckHosts():
            return maintenance.check_hosts(review, request, link)
        case operator.GetOffer():
            return recovery.offer(review, request)
        case operator.GetHistory():
            return summary.history(review.state, request.after)
        case _:
            raise AssertionError(f"the core answers {request} itself")
