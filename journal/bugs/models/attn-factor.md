# YaRN's attn_factor was applied, though the reference ignores it

This was a known issue, and the manual contradicted itself on it.

The setting scaled YaRN's gain as in SGLang, so logits left those of `transformers`. Ignoring it would have changed
such a model's answers in silence. A new load now refuses it by name, and gives the `attention_factor` that means the
same in both. A generation that is already loaded keeps it.

Test: `test_attn_factor_is_refused_with_the_setting_that_applies_it`. Cost: such a folder needs one edit.
