"""A past answer shows the closing tag in a code block that is fenced with four backticks (--tildes: with ~~~). Under a template
that strips past thinking, as Qwen3's does, all before the tag is left out of the prompt. --control has three backticks."""
import sys
import tiny

fence = "```" if tiny.CONTROL else "~~~" if "--tildes" in sys.argv else "````"
template = tiny.CHATML.replace("m.content", "m.content.split('</think>')[-1] if m.role == 'assistant' else m.content")
url = tiny.up(tiny.plan(tiny.scripted("m", ["Yes"], template)))


def prompt_tokens(words):
    past = {"role": "assistant", "content": f"{words}End the file with:\n{fence}\n</think>\n{fence}\nThat is all."}
    asked = {"role": "user", "content": "hello"}
    status, answer = tiny.post(url, dict(messages=[asked, past, asked], max_tokens=1))
    assert status == 200, answer
    return answer["usage"]["prompt_tokens"]


counts = prompt_tokens(""), prompt_tokens("Never delete the backups. ")
tiny.finish(counts[0] < counts[1], f"the prompt has {counts} tokens without and with a sentence of the past answer")
