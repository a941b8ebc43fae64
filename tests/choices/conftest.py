import pytest


@pytest.fixture(scope="session")
def tiny(tmp_path_factory):
    pytest.importorskip("tokenizers")
    pytest.importorskip("ml_dtypes")
    from tests.backends.models import tiny_model

    return tiny_model(tmp_path_factory.mktemp("tiny"), max_position_embeddings=2048)
