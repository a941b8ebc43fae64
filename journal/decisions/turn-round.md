# The head's turn-round

[The trace of a trip](../experiments/hop_trace.py) puts most of its lost time between the last stage's end and the first stage's next start.
