# A plug-in with only load failed if it declared the protocol

Found by an independent tester, a model, in the part `clients`: `plug-in-with-only-load-fails.py`.

Such a class inherits the protocol's empty `open_slice`, so it was not adapted. A slice with only `run` failed too,
for lack of `wait`. An inherited empty method now counts as missing, and slices get defaults for `attach` and `wait`.
`test_a_plug_in_needs_only_load_and_its_slice_only_run` shows it. The fix cost nothing.
