"""Teaches SmolLM2 to answer briefly, with ringserve as its sampler and its production server.

Each step samples from the newest checkpoint, takes one policy-gradient step, and publishes the
result. docs/guides/training.md shows how to run it.
"""

import argparse
import os
from pathlib import Path

import openai
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

from ringserve.client.control import Control

QUESTIONS = ["Why is the sky blue?", "What is a river?", "How do bees make honey?"]
SAMPLES = 4
MAX_TOKENS = 40


def sample(gateway, name, step):
    """Return the prompt's ids, the choices, and the label of the weights that wrote them."""
    reply = gateway.chat.completions.with_raw_response.create(
        model=name,
        messages=[{"role": "user", "content": QUESTIONS[step % len(QUESTIONS)]}],
        n=SAMPLES,
        max_tokens=MAX_TOKENS,
        seed=step,
        logprobs=True,
        extra_body={"return_token_ids": True},
    )
    answer = reply.parse()
    return answer.prompt_token_ids, answer.choices, reply.headers.get("Ringserve-Label", "none")


def learn(model, optimizer, prompt, choices):
    """Reward short answers. Return how far the sampler's log probabilities were from ours."""
    rewards = torch.tensor([-len(choice.message.content) for choice in choices], dtype=torch.float)
    advantages = (rewards - rewards.mean()) / (rewards.std() + 1e-6)
    drift = 0.0
    for choice, advantage in zip(choices, advantages, strict=True):
        answer = torch.tensor(choice.token_ids)
        logits = model(torch.tensor([prompt + choice.token_ids[:-1]])).logits[0, -len(answer) :]
        ours = logits.log_softmax(-1).gather(1, answer[:, None])[:, 0]
        theirs = torch.tensor([each.logprob for each in choice.logprobs.content])
        (-advantage * (ours - theirs).exp().clamp(max=2).mean()).backward()
        drift += (ours - theirs).abs().mean().item() / len(choices)
    optimizer.step()
    optimizer.zero_grad()
    return drift


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loader", help="the URL of the loader's monitor port")
    parser.add_argument("checkpoints", type=Path, help="a folder that the loader can read too")
    parser.add_argument("--gateway", default="http://127.0.0.1:8000")
    parser.add_argument("--weights", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--steps", type=int, default=10)
    args = parser.parse_args()
    control = Control(args.loader, os.environ["RINGSERVE_TOKEN"])
    gateway = openai.OpenAI(base_url=f"{args.gateway}/v1", api_key=os.environ.get("API_KEY", "-"))
    name = gateway.models.list().data[0].id
    tokenizer = AutoTokenizer.from_pretrained(args.weights)
    model = AutoModelForCausalLM.from_pretrained(args.weights, dtype=torch.float32)
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-5)

    for step in range(1, args.steps + 1):
        prompt, choices, label = sample(gateway, name, step)
        drift = learn(model, optimizer, prompt, choices)
        print(f"step {step} sampled from {label}, whose logprobs differ by {drift:.3f}", flush=True)
        folder = args.checkpoints.resolve() / f"step-{step}"
        weights = {key: each.detach().bfloat16() for key, each in model.named_parameters()}
        model.save_pretrained(folder, state_dict=weights)
        # That has written the trainer's float32 there, which the servers would then compute in.
        AutoConfig.from_pretrained(folder, dtype=torch.bfloat16).save_pretrained(folder)
        tokenizer.save_pretrained(folder)
        saved = control.load(str(folder), label=folder.name, next=True)
        for note in saved.notes + control.wait(saved.generation, "serving").notes:
            print(note, flush=True)

    print("the last checkpoint answers as", sample(gateway, name, 0)[2], flush=True)
    control.wait(saved.generation)
    control.wait(control.rollback(reason="a drill").generation)
    print("the rollback answers as", sample(gateway, name, 0)[2], flush=True)


if __name__ == "__main__":
    main()
