// A `fetch` for OpenAI's Node client that spreads requests over gateways, and resumes broken streams:
//   new OpenAI({ baseURL: "https://any/v1", fetch: resuming(["https://gw1:8443", "https://gw2:8443"]) })

// No pattern has the flag `m`, under which a line would also end at a U+2028 in the answer's text.
const LAST_EVENT = /(^|\n)(data: \[DONE\]|event: (error|message_stop|response\.(completed|incomplete)))(\n|$)/;
const PASSING_ERROR = /(^|\n)event: error\n[^\n]*"(gateway_stopping|stream_resumed|store_unavailable)"/;
const isStream = (response) => response.headers.get("content-type")?.startsWith("text/event-stream");
// Flex work gets its status line long before its body, and only a whole body is an answer.
const settled = async (response) => (isStream(response) ? response : new Response(await response.arrayBuffer(), response));
// A timer in ten steps, so that a pause of this process counts as one of them, and not as a gateway's silence.
function after(ms, act) {
  let steps = 0;
  const timer = setInterval(() => ++steps === 10 && (clearInterval(timer), act()), ms / 10);
  return timer;
}
function timeout(ms) {
  const limit = new AbortController();
  after(ms, () => limit.abort(new DOMException("no answer", "TimeoutError"))).unref();
  return limit.signal;
}

export function resuming(gateways, silentMs = 10_000) {
  gateways = gateways.map((each) => each.replace(/(\/v1)?\/*$/, ""));
  let turn = 0;
  const ask = (url) => fetch(url, { method: "HEAD", signal: timeout(silentMs / 2) });
  const health = (gateway) => ask(`${gateway}/health`).then((it) => it.status, () => 0);
  // A gateway that is cut off from the rings still lives. Call `leave` once only others have had rings, twice in a row.
  function watchRings(gateway, leave) {
    let strikes = 0;
    return async () => {
      const others = gateways.filter((each) => each !== gateway);
      const isCutOff = others.length && (await health(gateway)) === 503 && (await Promise.all(others.map(health))).includes(200);
      if ((strikes = isCutOff ? strikes + 1 : 0) > 1) leave();
    };
  }
  // A gateway that does not answer, while another does, is left long before `silentMs`. Say which one to try next.
  const probes = new Map();
  function successorOf(gateway) {
    const others = gateways.filter((each) => each !== gateway);
    async function probe() {
      const live = fetch(`${gateway}/live`, { method: "HEAD", signal: timeout(2000) });
      if (await live.then(() => true, (error) => error.name !== "TimeoutError")) return;
      const healthy = others.map(async (each) => ((await health(each)) === 200 ? each : Promise.reject()));
      return Promise.any(healthy).catch(() => {});
    }
    if (!probes.has(gateway)) probes.set(gateway, probe().finally(() => probes.delete(gateway)));
    return probes.get(gateway);
  }
  return async (url, init) => {
    const given = new Headers(init.headers);
    given.set("Ringserve-Copy", "true"); // With a copy of the tokens, a resend need not decode them again.
    given.delete("Content-Length");
    let headers = new Headers(given), copy = "";
    let at = turn++, stop, doubted, triedAt, failedAt, begun, isLeft = init.signal.aborted;
    // The connection must close when the caller leaves, or the answer runs on and is billed.
    const hangUp = () => ((isLeft = true), stop?.abort(init.signal.reason), doubted?.abort(init.signal.reason));
    init.signal.addEventListener("abort", hangUp);
    // A takeover, or a break after long work, is a new fault. Only so many count, so that the tries still end.
    let faults = 0;
    function noteFault(isTakenOver) {
      const isNew = isTakenOver || Date.now() > triedAt + 2 * silentMs;
      if (failedAt && isNew && faults++ < gateways.length) failedAt = Date.now();
    }
    // Ask the others too, which may refuse. The first answer counts.
    async function race(answer, mine, tries) {
      doubted = mine;
      const rival = { isOver: false }, next = at;
      // A 429 or a restart passes, and the caller cannot retry while the first try, which may hang, is open.
      async function beside() {
        const got = await send(tries + 1, rival).catch((error) => ({ error }));
        if (!got?.error && ![429, 502, 503].includes(got?.status)) return got;
        if (await Promise.race([answer, new Promise((go) => setTimeout(go, silentMs / 5))])) return got;
        await got.body?.cancel();
        at = next;
        return beside();
      }
      const other = beside().catch((error) => ({ error }));
      const good = (each) => each.then((it) => (it.ok ? [each] : Promise.reject()));
      const [winner] = await Promise.any([answer, other].map(good)).catch(() => [other]);
      rival.isOver = true;
      (winner === answer ? stop : mine).abort();
      if (winner === answer) stop = mine;
      return winner;
    }
    async function send(tries = 1, rival) {
      for (; !rival?.isOver; tries++) {
        triedAt = Date.now();
        const gateway = gateways[at++ % gateways.length];
        const mine = (stop = new AbortController());
        if (isLeft) hangUp();
        let closed = 0, isWaiting = true, relieve;
        const relief = new Promise((go) => (relieve = go));
        const checkRings = watchRings(gateway, relieve);
        const leave = () => isWaiting && mine.abort(new Error(`${gateway} is silent`));
        const watch = setInterval(() => {
          // A gateway that stops in good order closes its port, and still answers what it has taken.
          // It may have hung since, so after a while one that is healthy is asked too.
          ask(`${gateway}/live`).catch((error) => (error.cause?.code === "ECONNREFUSED" ? (closed ||= 1) : leave()));
          if (!rival) checkRings();
          if (!closed || closed++ < 4 || rival) return;
          for (const other of gateways) if (other !== gateway) ask(`${other}/health`).then((it) => it.ok && relieve(), () => {});
        }, silentMs / 2);
        const body = copy ? `${init.body.trimEnd().slice(0, -1)},"ringserve_copy":"${copy}"}` : init.body;
        const answer = fetch(gateway + new URL(url).pathname, { ...init, headers, body, signal: mine.signal })
          .then(settled)
          .then((it) => Object.assign(it, { gateway }))
          .catch((error) => ({ error, status: 503 }))
          .finally(() => (clearInterval(watch), (isWaiting = false)));
        const got = (await Promise.race([answer, relief])) ?? (await race(answer, mine, tries));
        const isTooLarge = copy && got.status === 413;
        if (isTooLarge) copy = "";
        const mayPass = [409, 502, 503, 504].includes(got.status) || (failedAt && got.status === 429) || isTooLarge;
        const isStop = got.status === 503 && !got.error && (await got.clone().text()).includes('"gateway_stopping"');
        if (got.error || got.status === 409 || isStop) noteFault(got.status === 409);
        const isLast = failedAt ? Date.now() > failedAt + 30_000 : tries >= gateways.length;
        if (!mayPass || isLast || isLeft) return got.error ? Promise.reject(got.error) : got;
        await got.body?.cancel();
        if (tries % gateways.length === 0) await new Promise((go) => setTimeout(go, 1000));
      }
    }
    async function* events(response) {
      for (; response.ok; response = await send()) {
        const reader = response.body.pipeThrough(new TextDecoderStream()).getReader(), mine = stop;
        const checkRings = watchRings(response.gateway, () => isIdle && mine.abort(new Error("the gateway has lost its rings")));
        let isIdle = false, eventAt = Date.now();
        try {
          for (let rest = ""; ; ) {
            const timer = after(silentMs, () => stop.abort(new Error("the stream is silent")));
            let isQuiet = true;
            const watch = setInterval(async () => {
              const next = headers.has("Last-Event-ID") && (await successorOf(response.gateway));
              if (next && isQuiet) (at = gateways.indexOf(next)), mine.abort(new Error("the gateway is down"));
            }, 1000);
            const { done, value } = await reader.read().finally(() => (clearTimeout(timer), clearInterval(watch), (isQuiet = false)));
            if (done) throw new Error("the stream was cut");
            const whole = (rest + value).split("\n\n");
            rest = whole.pop();
            if (whole.length) eventAt = Date.now();
            isIdle = Date.now() > eventAt + silentMs / 4;
            if (isIdle) checkRings();
            for (const event of whole) {
              if (PASSING_ERROR.test(event)) throw new Error(event);
              const id = event.match(/(?:^|\n)id: ([^\n]*)/);
              if (id) (headers = new Headers(given)).set("Last-Event-ID", id[1]);
              for (const [, piece] of event.matchAll(/(?<=^|\n): copy (\S+)/g)) copy += ` ${piece}`;
              [failedAt, begun, faults] = [undefined, true, 0];
              yield Buffer.from(`${event}\n\n`);
              if (LAST_EVENT.test(event)) return;
            }
          }
        } catch (error) {
          noteFault(false);
          failedAt ??= Date.now();
          const isLost = (begun && !headers.has("Last-Event-ID")) || Date.now() > failedAt + 30_000;
          if (isLeft || isLost) throw error;
        }
      }
      throw new Error(`the stream cannot be resumed: ${await response.text()}`);
    }
    const first = await send();
    if (first.headers.has("Ringserve-Generation")) {
      // The caller is told whose answer this is, so no other may follow.
      headers.set("Ringserve-Generation", first.headers.get("Ringserve-Generation"));
      const isNamed = headers.has("Idempotency-Key") || headers.has("Last-Event-ID");
      if (!isNamed) headers.set("Idempotency-Key", first.headers.get("X-Request-Id") ?? "");
    }
    if (!isStream(first)) return first;
    const source = events(first);
    const pull = (body) => source.next().then(({ done, value }) => (done ? body.close() : body.enqueue(value)));
    return new Response(new ReadableStream({ pull, cancel: hangUp }, { highWaterMark: 0 }), first);
  };
}
