import pytest

pytest.register_assert_rewrite("tests.faults.scenario")

from tests.faults.scenario import Scenario  # noqa: E402
from tests.postgres import postgres  # noqa: E402, F401


@pytest.fixture
def start(cluster):
    """Bring `cluster` up with a plan, under watch. The history stays in the test's folder."""
    scenarios = []

    def start(plan, *options, **keywords):
        scenarios.append(Scenario(cluster, plan, *options, **keywords))
        return scenarios[-1]

    yield start
    for scenario in scenarios:
        scenario.close()
