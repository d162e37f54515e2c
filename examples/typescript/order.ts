// Places two orders.
import { Client } from "@semel/sdk";

const semel = new Client({ nodes: process.argv.slice(2) });
const options = { idempotencyKey: "place", settleMillis: 30_000 };
const basket = { card: "visa", items: [{ sku: "tea", count: 2, seller: "ann", cents: 900 }] };

await semel.command("market", "order-1", "place", basket, options);
await semel.command("market", "order-2", "place", basket, options);
console.log((await semel.query<string>("market", "order-1", "state")).result);
