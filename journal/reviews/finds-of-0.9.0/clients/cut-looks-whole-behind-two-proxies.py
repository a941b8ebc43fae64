"""Behind nginx and the shipped HAProxy, a killed gateway's cut stream looks complete to the official clients.

--tcp has a TCP balancer in place of the shipped one. --nginx has a second nginx.
--balancer stops the balancer with SIGTERM, and leaves the gateway alone.
--control has the same proxies and the same fault, but the outer nginx speaks HTTP/1.1, which is not its default.
"""
import sys

import sdk
import anthropic
import proxies
import rig as rigs

BODY = dict(model="m", messages=[{"role": "user", "content": "hi"}], max_tokens=200, extra_body={"ignore_eos": True})


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("v1", 1, settings="load_s = 0\nbatch_ms = 3"))
    rig.answer()
    gateway = rig.addresses["gw1"]
    whole = sdk.stock(gateway).chat.completions.create(**BODY).choices[0].message.content
    if "--nginx" in sys.argv:
        inner = proxies.nginx(rig, "lb", f"http://{gateway}")
    else:
        inner = (proxies.tcp if "--tcp" in sys.argv else proxies.shipped)(rig, "lb", gateway)
    url = proxies.nginx(rig, "edge", inner, "proxy_http_version 1.1;" * rigs.CONTROL)
    rigs.wait_for("the proxies", lambda: rigs.healthy(url))
    chunks = sdk.stock(rig.addresses["edge"]).chat.completions.create(**BODY, stream=True)
    claude = anthropic.Anthropic(base_url=url, api_key="none", http_client=anthropic.DefaultHttpxClient(trust_env=False))
    with claude.messages.stream(**BODY) as message:
        def said():
            yield from message.text_stream
            message.get_final_message()
        streams = {"openai": (each.choices[0].delta.content for each in chunks), "anthropic": said()}
        texts = {name: "".join(next(each) for _ in range(20)) for name, each in streams.items()}
        rig.stop("lb", 15) if "--balancer" in sys.argv else rig.stop("gw1", 9)
        shown, seen = False, []
        for name, stream in streams.items():
            try:
                text = texts[name] + "".join(stream)
            except Exception as error:
                seen.append(f"{name} raised {type(error).__name__}")
                continue
            if text == whole:
                raise rigs.Broken("the answer was whole before the fault")
            shown = True
            seen.append(f"{name} ended with no error after {len(text)} of {len(whole)} characters")
    return shown, "; ".join(seen)


rigs.main(scenario)
