# A record of the one log under faults

[tests/record](../../tests/record/README.md) has the programs.
