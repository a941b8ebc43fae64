# Checkpoints in FP8

Large models are often published in FP8, in three families of formats. They differ in names, and in whether a scale covers a
tensor, an output or a block. All are one thing here: a grid of scales over a matrix.

## Where the scale is applied

| Option | Verdict |
|---|---|
| Widen to float32 while loading | Exact, but 4 times the memory. The PyTorch engine does this |
| Widen to BF16 | Not tried. Twice the memory, and a second rounding |
| Scale each block's sum | Not tried. It saves a multiplication for each weight, but gives other bits than the dequantized model |
| Scale each weight as the kernel reads it | Chosen. The bits equal those of the same weights in float32, so tests need no tolerance |

Two shifts and a mask put an E4M3 number into a float32, too small by 2^120, and the scale is stored that much larger. Hence
the limit of 256 on a scale, which is a weight of 114,688. FP8's subnormals are then float32's, and a host that flushed those to zero would differ.
So the sample of arithmetic in an FP8 model's pin has some.

Each output has its own copy of its scales, inside the panel, so one loop and one checksum serve every grid. That costs 3% with blocks of 128.
Against BF16, [a step](experts.md#speed) is 25% shorter at one row, and up to 23% longer at 256.

## Activations

Publishers also give a scheme, or scales, for rounding each product's inputs to FP8. That exists to use a GPU's FP8 units, and on a
CPU it could only cost time. It would also end agreement within 0.001, since a last bit decides a rounding of 6%. For `quant_method = "fp8"`,
`transformers` leaves it out on a CPU too. For `compressed-tensors` it does so only with `dequantize=True`, and it cannot run `fbgemm_fp8` on a CPU.

SmolLM2-135M-Instruct was written by `compressed-tensors` 0.21 with its presets, and scales from each block's largest weight. On 200 tokens of prose:

| Scales | Our logits less those with `dequantize=True` | Same top token as with rounded activations | KL from the original: ours | With rounded activations |
|---|---|---|---|---|
| By channel | 0.00013 | 94% | 0.017 | 0.026 |
| By tensor, static | 0.00011 | 94% | 0.015 | 0.032 |
| By block of 64 | 0.00024 | 98% | 0.014 | 0.020 |

So activations stay in float32, which is closer to the original model. Whatever changes more than precision, such as a
rotation, sparse storage or a zero point, is refused. So is a quantized cache.

No publisher's own FP8 repository could be had here. Names and settings come from the libraries' source, and from configurations
quoted in public code and bug reports. `fbgemm_fp8` and per-tensor `fp8` have been run only on files that our tests wrote.

## A second model's tests

It wrote 200 random models with `transformers`, of 1 to 65 experts and odd shapes, most of them then in FP8. Of those, 16 were
refused by name, for fused experts or blocks that do not divide a matrix. The other 184 agreed within 0.001.

Two configurations that are quoted in public were refused, and are now taken. Qwen3-Coder spells out three settings that
change nothing, and LLM Compressor once wrote a `sparsity_config` of the format `dense` into its quantized models. A pattern
in an `ignore` list could also run without end, so each match now has a second. That is wall time, which a paused host
used up in a trial, so a match is tried twice.

`check` at first sized any folder with no weights, and succeeded. A script that gates a load on it would then pass a model whose
download had only begun, where the last release failed it. Sizing now needs `--config-only`.
