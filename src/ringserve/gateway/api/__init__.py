"""The OpenAI API's shapes, with no I/O. The gateway and the reference share them."""
