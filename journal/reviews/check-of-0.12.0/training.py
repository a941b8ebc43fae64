"""docs/guides/training.md, while a client streams and the loader is killed. training.py CHECKOUT"""
import re, threading
from rig import *

examples = Path(sys.argv[1]).resolve() / "examples"
c, seen, stop = Cluster("run-training"), [], threading.Event()
def chat():
    while not stop.wait(4):
        body = {"model": "smollm2-135m", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 12, "seed": len(seen), "stream": True, "return_token_ids": True}
        seen.append((body, leg(c.gateways[0], "a", "chat", body)))
try:
    c.up(examples / "smollm.toml", "--port", 29500)
    url = re.search(r"Live page: (http://[\d.:]+)", until(lambda: "Live page" in (t := Path("up.txt").read_text()) and t))[1]
    os.environ |= {"RINGSERVE_TOKEN": "t" * 24, "API_KEY": KEYS["b"]}
    Path(".ringserve/control-tokens.toml").write_text(f"trainer = {{ token = '{'t' * 24}', may = 'release', model = 'smollm2-135m' }}\n")
    threading.Thread(target=chat, daemon=True).start()
    job = c.spawn([sys.executable, examples / "train.py", url, "checkpoints", "--gateway", c.gateways[0], "--steps", "2"], "train.txt")
    until(lambda: len(c.run("history")["loads"]) > 1 or job.poll() is not None, 300)
    c.signal("KILL", "loader"); c.start("loader")
    expect("the job ends well", not job.wait(), Path("train.txt").read_text()[-1500:]); stop.set(); time.sleep(5)
    print(Path("train.txt").read_text()[-700:], os.listdir("checkpoints"))
    models = {str(l["generation"]): l["model"] for l in c.run("history")["loads"]}; c.close()
    for g in sorted({got.get("generation") for _, got in seen}, key=str):
        own = [(b, got) for b, got in seen if got.get("generation") == g]
        if not (g and (Path(models[g]).exists() or g == "1")): print("not checked:", g, len(own), own[0][1]["status"]); continue
        refs = [take(blank(), r) for r in c.reference(models[g], "chat", [b for b, _ in own])]
        expect(f"generation {g}, label {own[0][1]['label']}: {len(own)} answers", all((r["texts"], r["ids"]) == (got["texts"], got["ids"]) for r, (_, got) in zip(refs, own)))
finally:
    stop.set(); c.close()
