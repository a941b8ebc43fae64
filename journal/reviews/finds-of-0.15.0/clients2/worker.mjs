// The official Node clients. Prints a line for each request, until the file `stop` exists.
import fs from "node:fs";
const { default: OpenAI } = await import(`${process.env.NODE_MODULES}/openai/index.mjs`);
const { default: Anthropic } = await import(`${process.env.NODE_MODULES}/@anthropic-ai/sdk/index.mjs`);
const { resuming } = await import(process.argv[4]);
const pick = (a) => a[Math.floor(Math.random() * a.length)];
async function work(name, urls, fetch, w) {
  const given = { apiKey: `sk-js-${name}`, maxRetries: 0, fetch, logLevel: "off" };
  const o = new OpenAI({ baseURL: `${urls[0]}/v1`, ...given }), a = new Anthropic({ baseURL: urls[0], ...given });
  for (let i = 0; !fs.existsSync("stop"); i++) {
    const q = `js ${name} ${w} ${i} ` + "shared words ".repeat(pick([0, 0, 30])), n = pick(JSON.parse(process.env.TOKENS ?? "[1, 5, 40, 150, 400]"));
    const api = pick(["chat", "completions", "responses", "messages"]), mode = pick(["whole", "stream", "stream", "helper"]);
    const x = { tenant: `js-${name}`, api, mode, prompt: q, n, key: Math.random() < 0.5, text: "", t0: Date.now() / 1000, flex: n == 1 };
    const h = { headers: x.key ? { "Idempotency-Key": `${w}-${i}` } : {} }, messages = [{ role: "user", content: q }];
    let k = { model: "m", ...(x.flex && api != "messages" ? { service_tier: "flex" } : {}) }, c;
    try {
      if (api == "chat" || api == "completions") {
        const f = api == "chat" ? o.chat.completions : o.completions;
        k = { ...k, max_tokens: n, ...(api == "chat" ? { messages } : { prompt: q }) };
        if (mode == "whole") (c = await f.create(k, h)), (x.text = c.choices[0].message?.content ?? c.choices[0].text);
        else {
          k.stream_options = { include_usage: true };
          for await (c of mode == "helper" && api == "chat" ? f.stream(k, h) : await f.create({ ...k, stream: true }, h)) {
            x.id = c.id;
            for (const it of c.choices) x.text += it.delta?.content ?? it.text ?? "";
          }
        }
        x.usage = c.usage && [c.usage.prompt_tokens, c.usage.completion_tokens];
      } else if (api == "responses") {
        k = { ...k, input: q, max_output_tokens: n };
        if (mode == "whole") (c = await o.responses.create(k, h)), (x.text = c.output_text);
        else for await (const e of mode == "helper" ? o.responses.stream(k, h) : await o.responses.create({ ...k, stream: true }, h)) {
          if (e.response) (c = e.response), (x.id = c.id);
          if (e.type == "response.output_text.delta") x.text += e.delta;
          if (e.type == "error") x.error_event = JSON.stringify(e);
        }
        x.usage = c.usage && [c.usage.input_tokens, c.usage.output_tokens];
      } else {
        k = { ...k, messages, max_tokens: n };
        if (mode == "whole") (c = await a.messages.create(k, h)), (x.text = c.content[0].text);
        else {
          const s = a.messages.stream(k, h).on("text", (t) => (x.text += t)).on("streamEvent", (e) => e.message && (x.id = e.message.id));
          c = await s.finalMessage();
        }
        x.usage = [c.usage.input_tokens + (c.usage.cache_read_input_tokens ?? 0), c.usage.output_tokens];
      }
      x.id = c.id;
    } catch (e) { x.error = `${e.constructor.name} ${e.message} ${e.cause?.message ?? ""} ${e.cause?.cause?.message ?? ""}`.slice(0, 200); }
    console.log(JSON.stringify({ ...x, t1: Date.now() / 1000 }));
    if (x.error) await new Promise((go) => setTimeout(go, 1000));
  }
}
for (const [name, [urls, resumes]] of Object.entries(JSON.parse(process.argv[2]))) {
  const f = resumes ? resuming(urls) : undefined;
  for (let w = 0; w < +process.argv[3]; w++) work(name, urls, f, w);
}
