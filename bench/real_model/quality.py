"""Compares BF16 with float32 on passages of Python's manual, here and in `transformers`.

The last three columns measure against this back end in float32: the mean error of the true token's
log probability, the mean KL divergence, and how often the likeliest token is the same.
"""

import argparse
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from transformers import AutoModelForCausalLM

from ringserve.backends.answer import Options
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.rows import MAX_BATCH_ROWS, blocks_for
from ringserve.weights.pinning import resolve_model


def ours(folder, precision, length):
    backend, blocks = backend_for(folder), blocks_for(length)
    pin = backend.pin(folder, {"precision": precision})
    whole = backend.load(folder, pin, range(pin.layers), blocks=blocks, device="", settings={})

    def logits(ids):
        rows = np.empty((len(ids), pin.row_bytes), np.uint8)
        whole.run([(sequence_table(ids, Options(1), range(blocks)), rows)])
        parts = np.split(rows.view(np.float32), range(MAX_BATCH_ROWS, len(ids), MAX_BATCH_ROWS))
        return torch.cat([torch.tensor(whole.logits(part)) for part in parts])

    return logits, backend.tokenizer(folder, pin)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--passages", type=int, default=8)
    parser.add_argument("--tokens", type=int, default=1024)
    args = parser.parse_args()
    folder = resolve_model(args.model, Path.cwd())
    theirs = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.bfloat16).requires_grad_(
        False
    )
    wide, tokenizer = ours(folder, "float32", args.tokens)
    systems = {
        "float32": wide,
        "bfloat16": ours(folder, "bfloat16", args.tokens)[0],
        "transformers, bfloat16": lambda ids: theirs(torch.tensor([ids])).logits[0].float(),
    }
    manual = tokenizer.text(" ".join(" ".join(topics.values()).split())).tolist()
    found = {name: [] for name in systems}
    for start in np.linspace(0, len(manual) - args.tokens, args.passages, dtype=int):
        ids = manual[start : start + args.tokens]
        true = range(len(ids) - 1), ids[1:]
        scores = {name: logits(ids).log_softmax(1) for name, logits in systems.items()}
        exact = scores["float32"]
        for name, own in scores.items():
            divergence = (exact.exp() * (exact - own)).sum(1)
            same = (own.argmax(1) == exact.argmax(1)).float()
            measures = -own[true], (own - exact)[true].abs(), divergence, same
            found[name].append([each.mean().item() for each in measures])
    print("| system | perplexity | error | KL | same |")
    for name, passages in found.items():
        loss, error, divergence, same = np.mean(passages, 0)
        print(f"| {name} | {np.exp(loss):.4f} | {error:.4f} | {divergence:.2e} | {same:.2%} |")


if __name__ == "__main__":
    main()
