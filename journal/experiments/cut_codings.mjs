// Does Node's fetch raise on a body whose content coding is cut short, though HTTP ends it cleanly?
import http from "node:http";
import zlib from "node:zlib";

const text = Buffer.from(Array.from({ length: 40 }, (_, n) => `data: {"n":${n}}\n\n`).join(""));
const codings = {
  gzip: zlib.gzipSync(text),
  deflate: zlib.deflateSync(text),
  br: zlib.brotliCompressSync(text),
  "gzip, gzip": zlib.gzipSync(zlib.gzipSync(text)),
};
const server = http.createServer(({ headers }, reply) => {
  reply.writeHead(200, { "Content-Encoding": headers.coding });
  reply.end(codings[headers.coding].subarray(0, Number(headers.cut)));
});
await new Promise((ready) => server.listen(0, "127.0.0.1", ready));
for (const [coding, body] of Object.entries(codings)) {
  let raised = 0;
  for (let cut = 0; cut < body.length; cut++) {
    const reply = await fetch(`http://127.0.0.1:${server.address().port}`, { headers: { coding, cut } });
    await reply.text().catch(() => raised++);
  }
  console.log(`${coding}: ${raised} of ${body.length} cuts raise`);
}
server.close();
