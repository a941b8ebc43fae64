// Can stacked codings make a write atomic, so that every cut leaves Node's `fetch` at a mark?
// The inner Brotli stream gets each write twice: as metadata, which it skips, and as data. The outer one
// makes the second from the first by one copy command, which yields nothing until its last bit has come.
import { createServer } from "node:http";

const bits = (...fields) => {
  let value = 0n, size = 0n;
  for (const [part, width] of fields) [value, size] = [value | (BigInt(part) << size), size + BigInt(width)];
  return Buffer.from(Array.from({ length: Number((size + 7n) / 8n) }, (_, at) => Number((value >> BigInt(8 * at)) & 255n)));
};
const head = (length, isStored) => [[0, 1], [0, 2], [length - 1, 16], [isStored, 1]];
const skipped = (length) => bits([0, 1], [3, 2], [0, 1], [1, 2], [length - 1, 8]);
const START = bits([0, 1], [0, 1], [3, 2], [0, 1], [0, 2]); // A window of 64 KiB, and an empty block.
const only = (symbol, width) => [[1, 2], [0, 2], [symbol, width]];

function copy(length, distance) {
  if (length < 70 || length > 101) throw new Error("only copy code 16 is written here");
  const extra = 30 - Math.clz32(distance + 3), odd = ((distance + 3) >> extra) & 1;
  const codes = [...only(0, 8), ...only(384, 10), ...only(16 + 2 * (extra - 1) + odd, 6)];
  return [...head(length, 0), [0, 3], [0, 6], [0, 2], [0, 2], ...codes, [length - 70, 5], [distance + 3 - ((2 + odd) << extra), extra]];
}

const writes = [1, 2, 3].map((n) => Buffer.from(`data: ${String(n).repeat(70)}\n\n`));
const body = Buffer.concat([START, bits(...head(1, 1)), START, ...writes.flatMap((write) => {
  const stored = bits(...head(write.length, 1)), first = Buffer.concat([skipped(write.length), write, stored]);
  return [bits(...head(first.length, 1)), first, bits(...copy(write.length, write.length + stored.length), [0, 1], [3, 2], [0, 1], [0, 2])];
})]);

const server = createServer((request, response) => {
  response.setHeader("content-encoding", "br, br");
  response.end(body.subarray(0, Number(request.url.slice(1))));
  server.accepted = request.headers["accept-encoding"];
}).listen(0, "127.0.0.1", async () => {
  const seen = {};
  for (let cut = 0; cut <= body.length; cut++) {
    const text = await (await fetch(`http://127.0.0.1:${server.address().port}/${cut}`)).text().catch(() => null);
    const whole = text === null ? "raised" : `${text.length / writes[0].length} writes`;
    seen[whole] = (seen[whole] ?? 0) + 1;
  }
  console.log(process.version, seen, `${body.length} bytes for ${Buffer.concat(writes).length};`, "it accepted", server.accepted);
  server.close();
});
