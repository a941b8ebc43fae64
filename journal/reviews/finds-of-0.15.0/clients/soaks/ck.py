import json,collections
u=json.load(open("usage.json")); recs=json.load(open("recs.json")); print(u["complete"])
n=lambda i:i.split("x")[0]
by=collections.defaultdict(list)
for r in u["requests"]: by[n(r["id"] or "")].append(r)
c=collections.Counter(); seen=set()
for r in recs:
    if (i:=n(r["id"])) in seen: continue
    seen.add(i); l=by[i]; got=[sum(x["prompt_tokens"] for x in l),sum(x["completion_tokens"] for x in l)]
    k="ok" if got==r["u"] and any(x["result"]=="completed" for x in l) else "BAD"; c[k]+=1
    if k=="BAD" and c[k]<4: print(r,l)
for i,l in by.items():
    for x in l:
        if i not in seen and (x["completion_tokens"] or x["prompt_tokens"]): c["extra"]+=1; c["extra"]<6 and print(x)
print(c)
