"""From a row's logits to its token, for every family of models."""
