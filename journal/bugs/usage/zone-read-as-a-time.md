# A zone after a date was read as a time of day

Found by an independent tester, a model, in the part `bills`, with `zone-after-a-date-is-read-as-a-time.py`.

**How it showed.** `--since 2020-01-01+05:30` gave a complete report of a period that was 11 hours off.

**Cause.** `datetime.fromisoformat` takes any character for the `T`.

**Fix.** Only a `T` or a space may follow the date.

**Test.** `test_a_zone_after_a_date_is_not_read_as_a_time_of_day`.

**Cost.** Other separators, such as `_`, are refused too.
