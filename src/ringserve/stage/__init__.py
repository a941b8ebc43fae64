"""The stage: a process that runs one slice of layers, one turn at a time, as its agent says."""
