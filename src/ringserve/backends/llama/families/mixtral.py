"""Mixtral 8x7B and 8x22B."""

from ringserve.backends.llama.families import Family, Mixture

FAMILY = Family(
    defaults={
        "num_key_value_heads": 8,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e6,
        "num_local_experts": 8,
        "num_experts_per_tok": 2,
    },
    ignores_declared_class=True,
    mixture=Mixture(
        module="block_sparse_moe",
        matrices=("w1", "w3", "w2"),
        settings={
            "num_local_experts": "count",
            "num_experts_per_tok": "per_row",
            "intermediate_size": "intermediate_size",
        },
    ),
)
