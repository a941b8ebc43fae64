"""Llama-family models from Hugging Face folders, in float32 on the CPU, bit for bit."""
