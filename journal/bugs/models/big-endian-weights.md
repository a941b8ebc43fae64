# A plug-in's big-endian weights changed their values in a stage

An independent tester, a model, suspected this in the part `clients`. It had no script.

Kept weights record only the name of each array's type, which does not say its byte order. Such arrays are now
converted as they are packed. `test_a_plug_ins_weights_keep_their_values_in_either_byte_order` shows it. It costs one
copy of such an array.
