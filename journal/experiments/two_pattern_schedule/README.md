The schedule of 0.4.0, which changed between a spread pattern and a convoy. It ran as `ringserve.head`
at `97e7dba`. [The planner](../../decisions/planner.md) replaced it.
