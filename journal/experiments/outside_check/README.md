# Reproductions from the outside check

The recorder and the judge are in `tests/outside`, as of commit c4cf386d. These scripts
showed three of [their findings](../../reviews/independent-checks.md), at `97e7dba`.

| Command | Shows |
|---|---|
| `./lost_ends.sh FOLDER PORT h1 h2 h1` | Finding 31. Every stage must show 22 rows. |
| `./lost_ends.sh FOLDER PORT h1 h2 h3 h1 h3` | Finding 33. The last stage shows no rows, and the report says that it is incomplete. |
| `./lost_load.sh FOLDER PORT` | Finding 32. It must exit with 0. |
