"""A Llama that answers every chat with given pieces of text, one token each."""

import json

import serving
import sources

HERMES = (
    "{% if tools %}<|im_start|>system\n{{ tools | tojson }}<|im_end|>\n{% endif %}"
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}"
    "{% for c in m.tool_calls or [] %}"
    '<tool_call>\n{"name": "{{ c.function.name }}", '
    '"arguments": {{ c.function.arguments | tojson }}}\n</tool_call>'
    "{% endfor %}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)
END, HIDDEN = 257, 32


def load(rig, pieces, template=HERMES, also=None):
    """`also` gives, by a prompt's last character, the piece with which the model goes on."""
    ids = [259 + at for at in range(len(pieces))]

    def script(tensors):
        for name, values in tensors.items():
            values[:] = [float("norm" in name)] * len(values)
        embedding = tensors["model.embed_tokens.weight"]
        head = tensors["lm_head.weight"]
        following = dict(zip([10, *ids], [*ids, END], strict=True))
        following |= {ord(last): ids[at] for last, at in (also or {}).items()}
        for token in range(259 + len(ids)):
            embedding[token * HIDDEN] = float(token not in following)
        head[END * HIDDEN] = 4.0
        for slot, (token, after) in enumerate(following.items(), 1):
            embedding[token * HIDDEN + slot] = 1.0
            head[after * HIDDEN + slot] = 4.0

    name = f"scripted{len(list(rig.root.glob('models/*')))}"
    folder = sources.llama(rig, name, 1, vocab=259 + len(ids), change=script)
    tokenizer = json.loads((folder / "tokenizer.json").read_text())
    vocabulary = tokenizer["model"]["vocab"]
    letters = list(vocabulary)
    for token, piece in zip(ids, pieces, strict=True):
        vocabulary["".join(letters[byte] for byte in piece.encode())] = token
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    (folder / "chat_template.jinja").write_text(template)
    rig.run("load", serving.plan(rig, folder))
