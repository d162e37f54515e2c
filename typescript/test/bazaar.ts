// The worker of LibrariesTest, which does what Bazaar.java does: node bazaar.js PORT TOKEN
import { Application, State, serve, type Transaction } from "../src/index.js";

const ORDER = new State("order", "new");
const text = { input: String };
const any = { input: () => null };

const app = new Application("bazaar").history("90d").list(ORDER, "held", "failed");
const events = app.sequence("events", () => {});
const saga = app.saga("booking", (tx) => ORDER.enter(tx, "failed"));
const scan = app.signal<string>("scan", {
  onValue: (tx, state) => {
    saga.commit(tx);
    ORDER.enter(tx, state);
  },
  onTimeout: (tx) => saga.undo(tx),
});
const bus = (tx: Transaction, path: string) => ({ destination: "bus", path, body: tx.key });
const book = saga.step(
  "book",
  (tx) => ({ ...bus(tx, "/unbook"), once: "unbook" }),
  (tx) => scan.await(tx, "1s"),
);
const hold = saga.step(
  "hold",
  (tx) => bus(tx, "/release"),
  (tx) => book.start(tx, bus(tx, "/book")),
);
const reserve = saga.join("reserve", (tx) => scan.await(tx, "1s"));
const quotes = app.join("quotes", (tx, all) =>
  tx.call(bus(tx, `/quoted/${all.map((it) => `${it.context}${it.index}-${it.status}`).join("/")}`)),
);
const renewal = app.schedule("renewal", {}, (tx) => ORDER.expect(tx, "subscribed"));

app
  .command("scan", text, (tx, state) => scan.give(tx, state))
  .command("book", any, (tx) => hold.start(tx, bus(tx, "/hold")))
  .command("reserve", any, (tx) => reserve.start(tx, [hold.with(bus(tx, "/hold")), book.with(bus(tx, "/book"))]))
  .command("quote", any, (tx) =>
    quotes.emit(tx, [bus(tx, "/a"), { key: tx.key, command: "capture" }, bus(tx, "/b")], "q"),
  )
  .command("subscribe", text, (tx, cron) => renewal.start(tx, cron, "Europe/London", "RUN_ONCE"))
  .command("move", text, (tx, state) => {
    const number = (tx.get<number>("moves") ?? 0) + 1;
    tx.put("moves", number);
    events.emit(tx, { destination: "bus", path: `/events/${number}`, body: tx.key, context: state, once: `${number}` });
    return ORDER.enter(tx, state);
  })
  .command("capture", any, (tx) => {
    ORDER.expect(tx, "failed");
    tx.call({ destination: "bus", path: "/captures", body: tx.key, handler: "captured", context: "again" });
    return ORDER.enter(tx, "capturing");
  })
  .outcome("captured", (tx, it) => tx.schedule("close", "0s", "close", it.headers?.location ?? ""))
  .internal("close", text, (tx, state) => ORDER.enter(tx, state))
  .command("nag", any, (tx) => {
    tx.send({ key: tx.key, command: "capture" });
    tx.schedule("nag", "0s", "capture");
  })
  .command("remind", any, (tx) => tx.schedule("remind", "0s", "announce", "/reminder"))
  .internal("announce", text, (tx, path) => events.emit(tx, bus(tx, path)))
  .command("cancel", any, (tx) => {
    scan.cancel(tx);
    saga.undo(tx);
  })
  .command("forget", any, (tx) => tx.purge());

await serve(app, { port: Number(process.argv[2]), token: process.argv[3] ?? "" });
