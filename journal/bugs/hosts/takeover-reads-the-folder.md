# A takeover and a stage's restart read the model's folder

Found by an independent tester, a model, in the part `models`: `takeover-reads-the-disk.py`.

With the folder renamed, or a newer `config.json` in it, a standby could not take over, and streams were lost. Only
tensors were staged, and opening a slice read the configuration and the tokenizer again. Those files are now kept
with the tensors, and still checked against the pin. Weights that an earlier release staged lack them, and then the
folder is read as before.

Test: `test_a_slice_opens_on_its_kept_weights_with_the_folder_gone`. Cost: the last stage keeps the tokenizer's files
in memory.
