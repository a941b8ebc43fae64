"""One small cluster for each module of real-process tests."""

import pytest

from ringserve.proof.plans import ring


@pytest.fixture(scope="module")
def served(module_cluster):
    module_cluster.up(module_cluster.plan(ring("east", "h1 h2", 12)))
    return module_cluster
