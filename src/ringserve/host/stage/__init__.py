"""The stage: a process that runs one slice of layers, one step at a time, as its agent says."""
