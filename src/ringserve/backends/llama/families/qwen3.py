"""Qwen3's dense models."""

from ringserve.backends.llama.families import Family

FAMILY = Family(
    defaults={"sliding_window": 4096, "head_dim": 128},
    head_norms=True,
    window_is_optional=True,
    tokenizer_class="Qwen2Tokenizer",
)
