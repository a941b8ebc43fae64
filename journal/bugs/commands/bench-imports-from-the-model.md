# `bench` ran Python files from a model's folder

Found by an independent tester, a model: `guards`, `bench-runs-a-models-python-file.py`.

**How it showed.** Typed in a model's folder, `bench` ran that folder's `signal.py`.

**Cause.** Multiprocessing starts `python -c`, which has the working directory on its path.

**Fix.** Every command sets `PYTHONSAFEPATH` for its children.

**Tests.** `test_a_benchmark_runs_no_python_file_of_the_folder_that_it_is_typed_in` in `tests/gateway/test_guards.py`.

**Cost.** None.
