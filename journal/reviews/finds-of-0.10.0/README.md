# The testers' finds for 0.10.0

The testers were models that had written none of the code. `clients`, `core` and `operator` tested 0.9.0, and the `fixes-` folders tested
the fixes. `last-clients`, `last-core` and `last-operator` tested c3fd1735, and the `last-fixes-` folders tested the fixes that followed.
The models that made the fixes wrote `replaced-weights` and `audit`. The scripts run as [those for 0.9.0](../finds-of-0.9.0/README.md) do.

[`last-core/record.py`](last-core/FINDS.md) records six clusters under faults, and checks each record against the promises.
