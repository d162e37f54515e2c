// The worker of RemoteHandlersTest and of load.ts: node worker.js PORT TOKEN
import { Application, type Call, Refusal, serve } from "../src/index.js";

function unchecked<T>(): { input: (value: unknown) => T } {
  return { input: (value) => value as T };
}

const app = new Application("probe")
  .command("place", unchecked<{ id: string }>(), (tx, order) => {
    if (tx.get(`order/${order.id}`) !== undefined) throw Refusal.conflict("this order exists");
    const count = (tx.get<number>("count") ?? 0) + 1;
    tx.put("count", count);
    tx.put(`order/${order.id}`, order, "1m");
    return count;
  })
  .command("store", unchecked<{ name: string; value: object }>(), (tx, { name, value }) => tx.put(name, value))
  .command("call", unchecked<Call>(), (tx, call) => tx.call({ ...call, handler: "heard", context: "call" }))
  .command("cancel", unchecked<string>(), (tx, name) => tx.cancel(name))
  .command("later", unchecked<string>(), (tx, key) => tx.schedule("t", new Date(+tx.now() + 50), "tell", key))
  .internal("tell", unchecked<string>(), (tx, key) =>
    tx.send({ key, command: "place", input: { id: "told" }, handler: "heard", context: "message" }),
  )
  .outcome("heard", (tx, outcome) => tx.put(outcome.context, outcome))
  .query("record", (records, { name = "" }) => {
    const value = records.get(name);
    if (value === undefined) throw Refusal.notFound(`there is no ${name}`);
    return value;
  });

await serve(app, { port: Number(process.argv[2]), token: process.argv[3] ?? "" });
console.log("serving");
