# `check` missed an unused head inside a spare copy

Fixed for files that can be read. The model that wrote the check for unused weights had recorded it.

**Cause.** A `consolidated` file has Mistral's names for tensors, so an unknown name there shows nothing, and the file was not opened.

**Fix.** Its weights are counted from its header. It is refused if it has more than the model, apart from scales, rotary tables and an output head that the model ties.

**Still open.** A pickle is not opened, since that runs its code. A trainer's checkpoint folder is another state of the model, and may well have a head that the release has dropped.
A copy in several `consolidated` files is counted file by file, so it passes. The answers are right in each case.

**Tests.** `test_an_unused_head_inside_a_spare_copy_is_refused`. `test_an_unused_head_in_a_pickle_or_a_checkpoint_folder_is_refused` is expected to fail. No publisher's folder was tried.

**Cost.** A folder whose `consolidated.safetensors` is a larger model, such as one with a vision encoder, is now refused until that file is removed.
