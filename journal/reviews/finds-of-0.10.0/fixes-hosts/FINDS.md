# fixes-hosts

The scripts need root and a loop device. Old means 780bd9d8.

## 1. A disk that turns read-only kills a serving stage, and the ring stays down (regression, 686d134f)

- **Promise:** a stage serves on while its disk "stalls or refuses its usage record".
- **Shows:** under load, h2's ext4 aborts (`mount -o remount,abort`, as after an I/O error). Its stage dies at once and
  cannot restart (`Errno 30`). With no standby, no request is answered. Old served on for the 45 s watched, with exact rows.
- **Cause:** `SpillingRecord._fall_behind` has `suppress(TimeoutError)` round `_raise_flag`, so any other `OSError` from
  creating the flag ends the stage, although the spill has its rows. A disk with no room for an inode should do the same.
- **Script:** `read-only-disk-kills-a-serving-stage.py`
- **Runs:** new 3 of 3 (one exploratory), old 0 of 2, control 0 of 1. The log names the flag: `a stage ended: [Errno 30] ... .behind`.

## 2. A frozen disk now fails a reload, though the ring has an idle standby (regression, 686d134f)

- **Promise:** a reload after one ordinary fault worked before; standbys stand in for a failed host.
- **Shows:** h2's disk freezes under load. `load --keep-hosts` exits 1 after 65 s: "stage 1 on host h2 failed: the stage
  hung while it started". The old generation serves on, and h3 stays idle. Old moved to h3, and the load completed.
- **Cause (from the code):** the stage no longer stalls, so h2 is not replaced, but `Scribe.new_record` still waits for
  its disk. `replace` first was not tried, nor was a load without `--keep-hosts`.
- **Script:** `frozen-disk-fails-a-reload-beside-a-standby.py` (gives the load 35 s)
- **Runs:** exploratory: new failed, old passed. Script: new exit 1, old exit 0, control exit 0.
