"""A ring whose lists of prompts soon hold back much memory."""

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from tests.head.ring import Pipeline


class HoardingRing(Pipeline):
    """Each token takes a MiB, so that a few hundred reach the limits on memory."""

    def __init__(self, **settings):
        self.made = 0
        super().__init__(1, 0.001, 0.001, queue_s=600, **settings)

    def _sample(self, table, attached):
        tokens = super()._sample(table, attached)
        self.made += len(tokens)
        return [(0, bytes(1 << 20), False) for _ in tokens]

    def hoard(self, mib, **fields):
        """Ask for a list that holds that much until its last, long prompt is read."""
        lengths, options = (*[2] * 10, 8000), (*[Options(mib // 10)] * 10, Options(1))
        return self.ask(sum(lengths), 1, choices=Choices(lengths, options), **fields)
