"""R1: with two gateways, an upgrade fails no request. Here they restart in turn, each as soon as `status` calls the other healthy,
as `deploy upgrade` does. nginx has the guide's settings and otherwise its defaults. --control: its servers have `max_fails=0`.
"""
import extras, collections, http.client, json, threading, time
import front
from rig import CONTROL, main, wait_for
G = "gw1", "gw2"


def scenario(rig):
    ca = extras.Authority(rig)
    pem = ca.issue("site")
    rig.boot(hosts=("h1",), gateways=G, gateway_options=("--tls-cert", pem, "--tls-key", pem))
    rig.run("load", rig.plan("a", 1, hosts=("h1",), settings="load_s = 0\nbatch_ms = 2"))
    proxies = front.Front(rig, ca, pem, G, " max_fails=0" * CONTROL)
    seen, over = collections.Counter(), threading.Event()

    def ask(name, tokens):
        while not over.wait(0.1):
            connection = http.client.HTTPSConnection(rig.address(name), context=proxies.tls, timeout=60)
            connection.request("POST", "/v1/completions", json.dumps({"prompt": "Hi", "max_tokens": tokens, "ignore_eos": True}))
            response = connection.getresponse()
            response.read()
            seen[name, response.status] += 1

    threads = [threading.Thread(target=ask, args=(name, n), daemon=True) for name in ("haproxy", "nginx") for n in (1, 1, 250, 250)]
    for each in threads:
        each.start()
    for name in G * 2:
        time.sleep(12 * (name == "gw1"))
        rig.stop(name, seconds=60)
        rig.start(name)
        wait_for(name, lambda: proxies.healthy(name), step=0.05)
        wait_for(name, lambda: any(x["name"] == name and x["connected"] and not x.get("unready") for x in rig.status()["nodes"]))
    time.sleep(10)
    over.set()
    for each in threads:
        each.join()
    return any(status != 200 for _, status in seen), str(dict(seen))


main(scenario)
