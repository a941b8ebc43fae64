"""Qwen2 and Qwen2.5."""

from ringserve.backends.llama.families import Family

FAMILY = Family(
    defaults={"sliding_window": 4096},
    qkv_bias=True,
    window_is_optional=True,
    tokenizer_class="Qwen2Tokenizer",
    ignores_declared_class=True,
)
