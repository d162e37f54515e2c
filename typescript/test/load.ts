// Places orders through worker.ts, and checks every answer: node load.js ORDERS AT_ONCE KEYS URL...
// A key's share of the orders falls as the 0.75th power of its rank.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { Client } from "../src/index.js";

const [orders = 0, atOnce = 0, keys = 0] = process.argv.slice(2, 5).map(Number);
const client = new Client({ nodes: process.argv.slice(5), deadlineMillis: 120_000 });
const run = randomUUID();
const counts = new Map<string, number[]>();
const waits: number[] = [];
let begun = 0;

// With 0 orders it goes on until its input ends.
let last = orders || Number.POSITIVE_INFINITY;
if (orders === 0)
  process.stdin.resume().on("end", () => {
    last = 0;
  });

async function place(): Promise<void> {
  while (begun++ < last) {
    const key = `é/${run}/${Math.floor(keys * Math.random() ** 4)}`;
    const items = [1, 2, 3].map((quantity) => ({ sku: `sku-${(begun * quantity) % 5000}`, quantity, cents: 249 }));
    const order = { id: randomUUID(), card: "tok_visa", address: `${begun % 200} Larkfield Road`, items };
    const sent = performance.now();
    const { result } = await client.command<number>("probe", key, "place", order);
    if (waits.push(performance.now() - sent) % 200 === 0 && orders === 0) console.log("placed");
    counts.get(key)?.push(result) ?? counts.set(key, [result]);
  }
}

const start = performance.now();
await Promise.all(Array.from({ length: atOnce }, place));
const rate = (1000 * waits.length) / (performance.now() - start);
const unchecked = counts.entries();
await Promise.all(
  Array.from({ length: atOnce }, async () => {
    for (const [key, answers] of unchecked) {
      assert.deepEqual(
        answers.sort((a, b) => a - b),
        answers.map((_, index) => index + 1),
      );
      assert.equal((await client.query("probe", key, "record", { name: "count" })).result, answers.length);
    }
  }),
);
waits.sort((a, b) => a - b);
const [median, p99] = [0.5, 0.99].map((part) => waits[Math.floor(part * waits.length)]?.toFixed(1));
console.log(`${waits.length} orders, each run once: ${rate.toFixed(0)} a second, median ${median} ms, p99 ${p99} ms`);
