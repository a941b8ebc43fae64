"""Options that make a real run of a benchmark short."""

SMALL = ["--stages", 4, "--layers", 4, "--load-s", 0, "--gateways", 1, "--warm", 1]
BRIEF = [*SMALL, "--mix", "brief", "--rate", 100, "--window", 5]
