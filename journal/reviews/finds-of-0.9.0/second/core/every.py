import json,random,collections,time,numpy as np,books,uuid
from concurrent.futures import ThreadPoolExecutor
from rig import *
FR=["<tool_call>","</tool_call>",'<tool_call>{"name":"f","arguments":','{"a":1}}','{"a":"x"}}</tool_call>']
TEMPLATE = ("{% if tools %}<|im_start|>system\n<tools>{% for t in tools %}{{ t | tojson }}{% endfor %}</tools><|im_end|>\n{% endif %}{% for m in messages %}"
            '<|im_start|>{{ m.role }}\n{{ m.content }}{% for c in m.tool_calls or [] %}<tool_call>\n{"name": "{{ c.function.name }}", "arguments": '
            "{{ c.function.arguments | tojson }}}\n</tool_call>{% endfor %}<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n"
            "{% if enable_thinking %}<think>\n{% endif %}{% endif %}")
SCHEMA = {"type": "object", "additionalProperties": False, "required": ["a", "b"], "properties": {
    "a": {"type": "array", "minItems": 6, "maxItems": 9, "items": {"type": "string", "minLength": 3, "maxLength": 12}}, "b": {"enum": ["left", "right", 7]}}}


def write_model(folder):
    folder.mkdir(); draw, names, width = np.random.default_rng(1), ["<|im_start|>", "<|im_end|>", "<think>", "</think>", *FR], 64
    shapes = {"model.embed_tokens": (260+len(FR), width), "lm_head": (260+len(FR), width), "model.norm": (width,)}
    for i in range(4):
        shapes |= {f"model.layers.{i}.{x}_layernorm": (width,) for x in ("input", "post_attention")}
        shapes |= {f"model.layers.{i}.{x}_proj": (width, width) for x in [*(f"self_attn.{y}" for y in "qkvo"), "mlp.gate", "mlp.up", "mlp.down"]}
    head, data = {}, b""
    for name, shape in shapes.items():
        raw = (draw.normal(0, .25, shape) if shape[1:] else np.ones(shape)).astype("<f4").tobytes()
        head[name + ".weight"] = dict(dtype="F32", shape=shape, data_offsets=[len(data), len(data) + len(raw)]); data += raw
    head = json.dumps(head).encode(); head += b" " * (-len(head) % 8); (folder / "model.safetensors").write_bytes(len(head).to_bytes(8, "little") + head + data)
    odd = [b for b in range(256) if b < 33 or 126 < b < 161 or b == 173]; level = dict(type="ByteLevel", add_prefix_space=False, trim_offsets=False, use_regex=False)
    pieces = [chr(256 + odd.index(b) if b in odd else b) for b in range(256)] + names
    added = [dict(id=256 + i, content=x, special=i < 2, single_word=False, lstrip=False, rstrip=False, normalized=False) for i, x in enumerate(names)]
    for name, j in dict(config=dict(model_type="llama", num_hidden_layers=4, hidden_size=width, intermediate_size=width, vocab_size=260+len(FR), num_attention_heads=2, max_position_embeddings=2048, eos_token_id=257),
                        tokenizer_config=dict(eos_token=names[1], chat_template=TEMPLATE),
                        tokenizer=dict(added_tokens=added, pre_tokenizer=level, decoder=level, model=dict(type="BPE", merges=[], vocab={p: i for i, p in enumerate(pieces)}))).items():
        (folder / f"{name}.json").write_text(json.dumps(j))



def evs(rig,path,b,h,gw=None):
    c=books.send(rig.address(gw or random.choice(["gw1","gw2"])),b,h,"/v1/"+path); z=c.getresponse(); d=z.read().decode(); c.close()
    if z.status!=200: return [(None,{"HTTP":z.status,"b":d})]
    out=[]
    for e in d.split("\n\n"):
        f=dict(l.split(": ",1) for l in e.split("\n") if ": " in l)
        if "data" in f: out.append((f.get("id"),f["data"] if f["data"]=="[DONE]" else json.loads(f["data"])))
    return out
def add(whole, chunk):
    """Add a response, or one event of a stream, to the answer so far."""
    if u := chunk.get("usage"): whole["usage"] = [u["prompt_tokens"], u["completion_tokens"]]
    for x in chunk["choices"]:
        m = x.get("delta") or x.get("message") or {}
        parts = {"text": x.get("text") or m.get("content"), "thinking": m.get("reasoning"), "finish": x.get("finish_reason"), **(x.get("logprobs") or {})}
        for i, call in enumerate(m.get("tool_calls") or []): parts |= {f"call {call.get('index', i)} {k}": v for k, v in call["function"].items()}
        for k, v in parts.items():
            if v: k = f"{x['index']} {k}"; whole[k] = whole.get(k, v[:0]) + v



def one(rig,seed):
    r=random.Random(seed); path=r.choice(["chat/completions"]*3+["completions","responses","messages"]); n=r.choice([2,6,14])
    b=dict(model="m",stream=True,temperature=1.0,logit_bias={str(t):r.choice([8,10,11]) for t in r.sample([258,259,259,260,261,262,263,264,10,32,97,98,195,169,226,257,256],9)})
    m=[{"role":"user","content":"hi %d"%seed}]; stop=r.choice([None,None,["ab"],["aé"," \n"],["</think>a"],["}}a","\n\n"]]); tools=r.random()<.6; P={"type":"object"}
    if path!="completions" and r.random()<.5: b["chat_template_kwargs"]={"enable_thinking":True}
    if path=="responses":
        b.update(input=m,max_output_tokens=16)
        if tools: b["tools"]=[dict(type="function",name="f",parameters=P,strict=False)]
    elif path=="messages":
        b.update(messages=m,max_tokens=n,stop_sequences=stop or [])
        if tools: b["tools"]=[dict(name="f",input_schema=P)]
    else:
        b.update(max_tokens=n,stop=stop,n=r.choice([1,1,2]),stream_options=dict(include_usage=True,continuous_usage_stats=r.random()<.3),skip_special_tokens=r.random()<.7)
        if path=="completions": b.update(prompt=r.choice(["hé",["ab","c"]]),echo=r.random()<.5,logprobs=r.choice([None,1]))
        else:
            b.update(messages=m,logprobs=r.random()<.6,reasoning_format=r.choice(["auto","raw","hidden"]))
            if tools: b["tools"]=[dict(type="function",function=dict(name="f",parameters=P))]
    full=evs(rig,path,b,{})
    if full[0][0] is None: print("REFUSED",path,full); return 0
    for i,(eid,_) in enumerate(full):
        rest=evs(rig,path,b,{"Last-Event-ID":eid})
        x,y=[e for _,e in rest],[e for _,e in full[i+1:]]
        if x!=y:
            print("DIFF",seed,path,b,i,eid[-30:],len(x),len(y),next(((p,q) for p,q in zip(x,y) if p!=q),None),flush=True); break
    if "completions" in path:
        w,v={},{}
        for _,e in full[:-1]: add(w,e)
        b2={k:x for k,x in b.items() if not k.startswith("stream")}
        s,j=post(rig.address("gw1"),b2,{"Idempotency-Key":full[0][1]["id"]},"/v1/"+path); add(v,j)
        if v!=w: print("WHOLE",seed,b,[(k,v.get(k),w.get(k)) for k in {*v,*w} if v.get(k)!=w.get(k)])
    return len(full)
def sc(rig):
    rig.boot(hosts=["h1"],gateways=["gw1","gw2"]); write_model(m:=rig.root/"tiny")
    (p:=rig.root/"p.toml").write_text(f'name="m"\nmodel="{m}"\n[llama]\nthreads=1\n[limits]\ncache_rows=60000\n[[rings]]\nname="e"\nstages=[{{host="h1",layers="0-3"}}]\n'); rig.run("load",p)
    end=time.time()+60
    with ThreadPoolExecutor(16) as x: ns=[n for n in x.map(lambda s: one(rig,s) if time.time()<end else 0,range(3000)) if n]
    return False,(len(ns),sum(ns))
main(sc)
