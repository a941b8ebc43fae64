"""Checks that a loader, which skips work that nothing calls for, decides as if it did all of it.

It also has the answers to commands judged: see `outcomes`.
"""

from ringserve.loader.assignments import Assignments, differs
from ringserve.loader.core import Loader
from ringserve.proof.simulator import outcomes
from ringserve.protocol.operator import Failure, LoaderToOperator, OperatorToLoader, Settled, Wait


class AuditedLoader(Loader):
    audits = 0
    _is_auditing = False

    def _is_review_due(self, now: float) -> bool:
        is_due = super()._is_review_due(now)
        if not is_due:
            self._review_in_vain(now)
        return is_due

    def _review_in_vain(self, now: float) -> None:
        review = self._review
        before = self.state.sequence, [*review.messages], self._outlooks, self._recovering
        self._is_auditing = True
        review.begin(now, keep_deadlines=True)
        self._act()
        self._is_auditing = False
        after = self.state.sequence, review.messages, self._outlooks, self._recovering
        assert after == before, f"a review was skipped, which turns {before} into {after}"
        assert not review.is_timing, "a review was skipped, which sets a deadline"
        self.audits += 1

    def _judge_hosts(self) -> None:
        """The health judges keep state, so an audit must not run them."""
        if not self._is_auditing:
            super()._judge_hosts()

    def _handle(self, link: int, request: OperatorToLoader, begun: bool) -> LoaderToOperator:
        answer = super()._handle(link, request, begun)
        if isinstance(request, Wait) and request.plan:
            if isinstance(answer, Settled):
                outcomes.require_in_force(self.state, request.plan, answer)
            elif isinstance(answer, Failure):
                outcomes.require_over(self.state, request.plan, request.generation)
        return answer

    def _act(self) -> None:
        sequence, had_records = self.state.sequence, bool(self._journal.unassigned)
        super()._act()
        if (had_records or self.state.sequence != sequence) and not self._is_saving_a_change:
            assignments = Assignments(self.state, self.term, self.signer.signers)
            for node in self.fleet.joined():
                due = assignments.of(node.role, node.name)
                assert not differs(node.sent, due), f"{node} was not sent its new assignment"
