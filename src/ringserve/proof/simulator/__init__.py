"""A whole cluster in one thread: the production cores on a fake clock, network and disk.

Each module here stands in for one role's I/O shell. A seed fixes the plans, the traffic, the faults
and every delay, so it replays exactly. The history checker judges each run as it would a real one.
The simulator also sees what no outsider can, and checks that as it happens.
"""
