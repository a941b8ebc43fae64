"""What a real model writes for a bounded number, with no mask and with this checkout's grammar.

Run it with and without `wider_spellings.patch`. It prints a line of JSON for each question.
"""

import json
import re
from fractions import Fraction

import torch
from llguidance import LLMatcher
from llguidance.hf import from_tokenizer
from msgspec.json import encode
from transformers import AutoModelForCausalLM, AutoTokenizer, DynamicCache

from ringserve.backends.sampling import matcher as llg
from ringserve.backends.sampling.grammar import allowed_tokens
from ringserve.gateway.api.constraints import Constraint
from ringserve.gateway.api.grammar.answers import write

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
MOST_TOKENS = 24
BOUNDS = (0, 1), (1, 10), (1, 1000)
FACTS = ["0.5", "0.05", "0", "7", "85", "1500", "0.5e2", "12e-1", "2.5e2"]
QUESTIONS = [f"The sensor read {fact}. What is the value?" for fact in FACTS]
QUESTIONS += ["How likely is rain in London?", "Rate the film Casablanca.", "How tall is Everest?"]

torch.set_num_threads(1)
tokenizer, model = AutoTokenizer.from_pretrained(NAME), AutoModelForCausalLM.from_pretrained(NAME)
vocabulary, model = from_tokenizer(tokenizer), model.float()


def number(cache: DynamicCache, logits: torch.Tensor, matcher: LLMatcher | None) -> str:
    start, text = cache.get_seq_length(), ""
    for _ in range(MOST_TOKENS):
        if matcher:
            allowed = allowed_tokens(matcher.compute_bitmask(), len(logits))
            logits = logits.masked_fill(~torch.tensor(allowed).bool(), -torch.inf)
        text += tokenizer.decode(token := int(logits.argmax()))
        if (found := re.match(r"\s*[-+.eE\d]*", text)).end() < len(text):
            break
        if matcher:
            matcher.consume_token(token)
        logits = model(torch.tensor([[token]]), past_key_values=cache).logits[0, -1]
    if added := cache.get_seq_length() - start:
        cache.crop(-added)
    return found[0].strip()


for low, high in BOUNDS:
    value = {"type": "number", "minimum": low, "maximum": high}
    schema = {"type": "object", "properties": {"value": value}, "required": ["value"]}
    grammar = write(encode(Constraint(schema=schema)), None, False)
    for question in QUESTIONS:
        chat = [{"role": "user", "content": f"{question} Answer in JSON, from {low} to {high}."}]
        prompt = tokenizer.apply_chat_template(chat, tokenize=False, add_generation_prompt=True)
        matcher = llg.compiled(vocabulary, grammar)
        matcher.consume_tokens(tokenizer.encode(begun := '{"value":'))
        with torch.no_grad():
            ids, cache = tokenizer.encode(prompt + begun, return_tensors="pt"), DynamicCache()
            logits = model(ids, past_key_values=cache, logits_to_keep=1).logits[0, -1]
            free, masked = number(cache, logits, None), number(cache, logits, matcher)
        is_number = re.fullmatch(r"-?\d+(\.\d+)?([eE][-+]?\d+)?", free)
        is_valid = bool(is_number) and low <= Fraction(free) <= high
        print(json.dumps([low, high, question, free, is_valid, masked]), flush=True)
