"""gaps.py RECORD...: every shortfall in a bill must lie in a named gap, and the first sending settles the cached count."""
import collections, json, sys
for path in sys.argv[1:]:
    R = [json.loads(l) for l in open(path)]; unix = next(r["unix"] for r in R if r["type"] == "setup")
    report = [r["result"] for r in R if r["type"] == "cmd" and r["args"][:3] == ["usage", "--by", "request"]][-1]
    lines, sendings, seen = {l["id"]: l for l in report["requests"]}, collections.defaultdict(list), collections.Counter()
    requests = sorted((r for r in R if r["type"] == "request"), key=lambda r: r["sent"])
    for r in requests:
        if r["ids"]: sendings[r["ids"][0]].append(r)
    for name, own in sendings.items():
        l, used = lines.get(name), next((r["usage"] for r in own if r["usage"]), None)
        in_gap = any(g["since"] <= unix + r["ended"] and unix + r["sent"] <= g["until"] for g in report["gap_details"] for r in own)
        exact = l and (not used or l["completion_tokens"] == used["completion_tokens"] and l["rows"] == l["prompt_tokens"] - l["cached_tokens"] + l["completion_tokens"] - own[0]["choices"])
        seen["exact" if exact else "short, in a gap" if in_gap else "WRONG"] += 1
        first = own[0]; is_first = not first["key"] or next(r for r in requests if (r["key"], r["tenant"]) == (first["key"], first["tenant"])) is first
        if l and is_first and first["usage"] and l["cached_tokens"] != first["usage"]["prompt_tokens_details"]["cached_tokens"]:
            seen["cached differs" + ", in a gap" * in_gap] += 1; print(l, [(r["sent"], r["usage"]) for r in own])
    print(path, dict(seen))
