import pytest


@pytest.fixture(params=["native", "torch"])
def engine(request, monkeypatch):
    if request.param == "torch":
        pytest.importorskip("torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", request.param)
    return request.param
