# The testers' finds for 0.10.0

The testers were models that had written none of the code. `clients`, `core` and `operator` tested 0.9.0, and the `fixes-` folders tested
the fixes. The model that fixed the weights wrote `replaced-weights`. The scripts run as [those for 0.9.0](../finds-of-0.9.0/README.md) do.
