// The worker of FlowSpecimen, which does what Trips.java does: node tours.mjs PACKAGE_FOLDER PORT TOKEN
// Released specimens hold its records, so its names must not change.
import { pathToFileURL } from "node:url";

const [folder, port, token] = process.argv.slice(2);
const { Application, State, serve } = await import(pathToFileURL(`${folder}/dist/src/index.js`));

const TRIP = new State("trip", "new");
const CENTURY = "36500d";
const any = { input: (value) => value };
const call = (tx, path) => ({ destination: "shop", path: `/trips/${path}`, body: tx.key });

const app = new Application("tours").history(CENTURY).list(TRIP, "booking", "away");
const trip = app.workflow(TRIP, { done: "home", stuck: "stuck" });
trip.each(
  "booking",
  (booked) => booked.legs,
  call,
  (tx, leg) => call(tx, `${leg}/undo`),
);
const back = trip.await("away", CENTURY);
trip.step("paying", (tx, booked) => call(tx, booked.fare), "unpaid");
const renewal = app.schedule("renewal", {}, (tx, due) => tx.put("renewed", due.toISOString()));
const news = app.sequence("news", () => {});

app
  .command("book", any, (tx, booked) => trip.start(tx, booked))
  .command("return", any, (tx, how) => back.give(tx, how))
  .command("cancel", any, (tx) => trip.cancel(tx))
  .command("retry", any, (tx) => trip.retry(tx))
  .command("subscribe", any, (tx, cron) => renewal.start(tx, cron, "Europe/London", "RUN_ONCE"))
  .command("forward", any, (tx, path) => news.emit(tx, { key: `friend of ${tx.key}`, command: "tell", input: path }))
  .command("tip", any, (tx, path) => tx.call({ ...call(tx, path), once: "tip" }))
  .command("tell", any, (tx, path) => news.emit(tx, call(tx, path)))
  .query("state", (records) => TRIP.of(records))
  .query("renewed", (records) => records.get("renewed") !== undefined)
  .query("next", (records) => renewal.next(records));

await serve(app, { port: Number(port), token });
