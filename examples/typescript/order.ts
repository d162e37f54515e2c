// Places two orders, and pays for one.
import { Client } from "@semel/sdk";

const semel = new Client({ nodes: process.argv.slice(2) });
const settleMillis = 30_000;

await semel.command("shop", "order-1", "place", { item: "tea", count: 2 }, { idempotencyKey: "place", settleMillis });
await semel.command("shop", "order-2", "place", { item: "tea", count: 3 }, { idempotencyKey: "place", settleMillis });
await semel.command("shop", "order-1", "pay", { card: "visa" }, { idempotencyKey: "pay", settleMillis });
console.log((await semel.query<string>("shop", "order-1", "state")).result);
