"""Llama-family models from Hugging Face folders, in float32 on the CPU, bit for bit."""

IN_BF16 = ", bfloat16"
"""In a pin's arithmetic, this follows all that a float32 pin would have."""
