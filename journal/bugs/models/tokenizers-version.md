# Gateways with different versions of `tokenizers` gave different prompts

Found by comparing versions, since a generation pins the tokenizer's files but not the library.

With SmolLM2's tokenizer, 0.21.0 and 0.23.3 gave different ids around 9,365 of about 210,000 characters that I tried,
such as U+1C89, a letter since Unicode 16. Both could be installed, and nothing compared them. 0.22.2, 0.23.1 and 0.23.2
agreed with 0.23.3 on all of them, also in Qwen's splitting and in NFC. Only 0.22.2 to 0.23 can be installed now.
`jinja2` and `llguidance` each had one allowed version, and are held to its series. Installs that follow the deployment
guide were never affected, since `constraints.txt` names one version.

Test: `test_only_libraries_that_split_text_alike_can_be_installed`. Cost: a newer library needs a new release. Still
open: `regex` decides what `\p{L}` means in a schema's pattern, and any version of it can be installed. I did not compare those.
