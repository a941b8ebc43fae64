"""No find: reloads from loopback mocks of S3, GCS and HTTPS that refuse, drop and cut requests. Each release changes one kind
of file in place, and a node is killed in each load. Every answer must equal `ringserve reference` on the source's folder."""
import json, random, signal, ssl, subprocess, threading, time, http.server
import rig as R, sources


def scenario(rig):
    web, g = sources.server(rig), random.Random(1)
    cert, key = rig.root / "cert.pem", rig.root / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-keyout", key, "-out", cert, "-addext",
                    "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"], check=True, capture_output=True)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(cert, key)
    tls = http.server.ThreadingHTTPServer(("127.0.0.1", 0), web.RequestHandlerClass)
    tls.socket, tls.handle_error = context.wrap_socket(tls.socket, server_side=True), lambda *_: None
    threading.Thread(target=tls.serve_forever, daemon=True).start()
    rig.env = {k: v for k, v in rig.env.items() if not k.startswith(("AWS_", "GOOGLE_"))} | {
        "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": web.url,
        "GOOGLE_BASE_URL": web.url, "GOOGLE_BEARER_TOKEN": "test", "SSL_CERT_FILE": str(cert), "HOME": str(rig.root), "RINGSERVE_CACHE": str(rig.root / "cache"),
        **dict.fromkeys(("GCE_METADATA_HOST", "GCE_METADATA_ROOT", "GCE_METADATA_IP"), rig.address("web"))}

    def hook(r):
        if (draw := g.random()) < 0.05:
            return 503
        if draw < 0.15:  # Cut the response at some byte.
            out, left = r.wfile.write, [g.choice([0, 100, 400, 3000])]
            def write(data):
                out(data[: left[0]]); left[0] = max(0, left[0] - len(data))
            r.wfile.write, r.close_connection = write, True

    web.hook, reply = hook, web.RequestHandlerClass.reply
    web.RequestHandlerClass.reply = lambda r, status, body=b"", headers={}: reply(r, status, body, headers | {"Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"})
    rig.boot()
    seed, right, wrong, failed = 0, 0, [], []
    for step in range(18):
        url = ("s3://bucket/m", "gs://bucket/m", f"https://127.0.0.1:{tls.server_port}/bucket/m")[step // 6]
        seed += step % 3 == 0
        folder = sources.llama(rig, "bucket/m", seed, shards=3)
        (folder / "config.json").write_text(json.dumps(json.loads((folder / "config.json").read_text()) | {"rope_theta": 100 + 800 * (step % 3 > 0)}))
        (folder / "chat_template.jinja").write_text("AB"[step % 3 == 2] * 5 + "{% for m in messages %}{{ m.content }}{% endfor %}")
        (plan := rig.root / "plan.toml").write_text(f'name = "m"\nmodel = "{url}"\n[llama]\nthreads = 1\n[[rings]]\nname = "r"\n'
                                                    'stages = [{host = "h1", layers = "0-1"}, {host = "h2", layers = "2-3"}]\n')
        (manifest := folder / "ringserve-manifest.json").unlink(missing_ok=True)
        if step % 2:
            manifest.write_text(rig.run("plan", "manifest", plan, cluster=False).stdout)
        load = rig.spawn("load", [rig.exe, "load", plan, "--cluster", rig.cluster])
        time.sleep(g.uniform(0.5, 3))
        rig.stop(node := g.choice(["h1", "h2", "gw1"]), signal.SIGKILL), rig.start(node)
        if load.wait(150):
            failed.append((step, rig.log("load")[-300:]))
            continue
        body = {"messages": [{"role": "user", "content": "hello there"}], "max_tokens": 20, "temperature": 0, "logprobs": True}
        R.wait_for("the gateway", lambda: R.healthy(rig.addresses["gw1"]))
        got = R.post(rig.addresses["gw1"], body, path="/v1/chat/completions")[1]
        want = json.loads(subprocess.run([rig.exe, "reference", folder], input=json.dumps(body), text=True, capture_output=True, check=True).stdout)
        right += got["choices"] == want["choices"]
        wrong += [step] * (got["choices"] != want["choices"])
    return bool(wrong), f"{right} right, wrong {wrong}, failed {failed}"


R.main(scenario)
