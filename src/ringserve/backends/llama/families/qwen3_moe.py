"""Qwen3's mixtures of experts, such as Qwen3-30B-A3B and Qwen3-235B-A22B."""

from ringserve.backends.llama.families import Family, Mixture

FAMILY = Family(
    defaults={
        "num_key_value_heads": 4,
        "sliding_window": 4096,
        "num_experts": 128,
        "num_experts_per_tok": 8,
        "moe_intermediate_size": 768,
        "norm_topk_prob": False,
    },
    only={"qkv_bias": False, "use_qk_norm": True, "shared_expert_intermediate_size": 0},
    head_norms=True,
    window_is_optional=True,
    tokenizer_class="Qwen2Tokenizer",
    mixture=Mixture(
        module="mlp",
        matrices=("gate_proj", "up_proj", "down_proj"),
        settings={
            "num_experts": "count",
            "num_local_experts": "count",  # As `transformers` 5 saves it.
            "num_experts_per_tok": "per_row",
            "moe_intermediate_size": "intermediate_size",
            "norm_topk_prob": "normalised",
            "decoder_sparse_step": "layer_step",
            "mlp_only_layers": "dense_layers",
        },
    ),
)
