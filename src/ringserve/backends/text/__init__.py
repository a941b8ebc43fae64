"""Chat templates and tokenizers of Hugging Face folders, for every family of models."""
