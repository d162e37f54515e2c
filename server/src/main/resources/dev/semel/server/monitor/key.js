// @ts-check
// The parts of the page that show users' data, and so need a token that may show them.

import { byId, count, element, get, input, TokenNeeded, tableRows } from "./page.js";

/**
 * @typedef {{text?: string, base64?: string, cut: boolean}} Excerpt
 * @typedef {{id: string, destination: string, path: string, app: string, key: string, state: string,
 *   ageSeconds: number, mayHaveActed: boolean, detail: string, idempotencyKey: string,
 *   bodies?: {request?: Excerpt, status?: number, answer?: Excerpt}}} Effect
 * @typedef {{group: number, more: string[], effects: Effect[],
 *   records: {name: string, expires?: string, value: Excerpt}[],
 *   timers: {name: string, dueMillis: number, command: string, input: string, failure?: string}[],
 *   messages: Message[]}} Key
 * @typedef {{id: string, state: string, app: string, key: string, targetApp: string, targetKey: string,
 *   command: string, input: string, why: string}} Message
 * @typedef {{at: string, ran: string, cause: string, event?: string, context?: string, status?: number,
 *   answer?: string, did: string[]}} Run
 */

const STUCK_PER_GROUP = 20;

/** @param {string} text */
const note = (text) => element("p", { className: "note" }, text);
/** @param {string} text */
const code = (text) => element("code", {}, text);
/** @param {Excerpt} [bytes] */
const excerpt = (bytes) =>
  bytes ? (bytes.text ?? `(base64) ${bytes.base64}`) + (bytes.cut ? " (cut short)" : "") : "";

/** @param {Record<string, string | undefined>} byLabel */
function facts(byLabel) {
  const lines = Object.entries(byLabel).flatMap(([label, value]) =>
    value ? [element("div", {}, element("span", { className: "note" }, `${label} `), code(value))] : [],
  );
  return element("div", {}, ...lines);
}

/** @param {Effect} effect */
function effectRow(effect) {
  const { request, status, answer } = effect.bodies ?? {};
  return [
    effect.id,
    effect.destination + effect.path,
    effect.state + (effect.mayHaveActed ? ", may have acted" : ""),
    `${count(effect.ageSeconds)} s`,
    facts({
      Why: effect.detail,
      "Idempotency key": effect.idempotencyKey,
      Body: excerpt(request),
      "Last answer": status ? `HTTP ${status} ${excerpt(answer)}` : "",
    }),
  ];
}

/** @param {Message} it */
function messageRow(it) {
  return [it.id, `${it.targetApp}/${it.targetKey}/${it.command}`, it.state, facts({ Input: it.input, Why: it.why })];
}

/** @param {string[]} headings @param {(Node | string)[][]} rows */
const tableOf = (headings, rows) => (rows.length ? [element("table", {}, ...tableRows(headings, rows))] : []);

/** @param {Key} key */
function describe(key) {
  /** @param {string} name @param {string[]} headings @param {(Node | string)[][]} rows */
  const section = (name, headings, rows) => [
    ...tableOf(headings, rows),
    ...(key.more.includes(name) ? [note(`It has more ${name}. See \`semel key show\`.`)] : []),
  ];
  const records = key.records
    .filter((it) => !/^~h(\/|$)/.test(it.name))
    .map((it) => [it.name, it.expires ?? "never", code(excerpt(it.value))]);
  const timers = key.timers.map((it) => [
    it.name,
    new Date(it.dueMillis).toISOString(),
    it.command,
    facts({ Input: it.input, Stuck: it.failure }),
  ]);
  const all = [
    ...section("records", ["Record", "Expires", "Value"], records),
    ...section("effects", ["Open effect", "Call", "State", "Age", ""], key.effects.map(effectRow)),
    ...section("timers", ["Timer", "Due", "Command", ""], timers),
    ...section("messages", ["Open message", "To", "State", ""], key.messages.map(messageRow)),
  ];
  return all.length || key.records.length
    ? all
    : [note("Nothing was found. The application and the key must match exactly.")];
}

/** The latest request for each place on the page, so that a slow answer cannot replace a later one's.
 * @type {Map<string, Promise<HTMLElement[]>>} */
const latest = new Map();

/** @param {string} id @param {(token: string) => Promise<HTMLElement[]>} load */
async function showIn(id, load) {
  byId(id).replaceChildren(note("Loading…"));
  const loading = load((input("operator-token").value || input("token").value).trim()).catch((failure) => {
    const needsToken = failure instanceof TokenNeeded;
    byId("as-operator").hidden &&= !needsToken;
    return [
      element(
        "p",
        { className: "trouble" },
        needsToken ? `This needs another token: ${failure.message}.` : `${failure}`,
      ),
    ];
  });
  latest.set(id, loading);
  const children = await loading;
  if (latest.get(id) === loading)
    byId(id).replaceChildren(...children, note(`As of ${new Date().toLocaleTimeString()}.`));
}

/** A table that grows by a page at each click. It is empty if the first page is.
 * @template T
 * @param {string} path ends where a parameter may follow
 * @param {string} token
 * @param {string} field
 * @param {string[]} headings
 * @param {(item: T) => (Node | string)[]} rowOf */
async function pagedTable(path, token, field, headings, rowOf) {
  const table = element("table", { className: field }, ...tableRows(headings, []));
  const more = element("button", { className: "more" }, "Show more");
  const trouble = element("p", { className: "trouble" });
  let after = "";
  const load = async () => {
    const page = await get(path + after, token);
    table.append(...tableRows(headings, page[field].map(rowOf)).slice(1));
    more.hidden = page.next === undefined;
    after = `after=${encodeURIComponent(page.next)}`;
  };
  more.onclick = async () => {
    more.toggleAttribute("disabled", true);
    trouble.textContent = await load().then(() => "", String);
    more.toggleAttribute("disabled", false);
  };
  await load();
  return table.children.length > 1 ? [table, more, trouble] : [];
}

/** @param {Run} run */
function runRow(run) {
  return [
    run.at,
    run.ran,
    [run.cause, run.status].filter(Boolean).join(" "),
    element(
      "div",
      {},
      facts({ Event: run.event, Context: run.context, Answer: run.answer }),
      ...run.did.map((deed) => element("div", {}, deed)),
    ),
  ];
}

export function lookUp() {
  show(input("app").value.trim(), input("key").value);
}

/** A link gives its key directly, since a field would drop a line break.
 * @param {string} app @param {string} name */
function show(app, name) {
  const path = `v1/keys/${encodeURIComponent(app)}/${encodeURIComponent(name)}`;
  showIn("found", async (token) => {
    const [timeline, key] = await Promise.all([
      pagedTable(`${path}/history?`, token, "runs", ["Time", "Ran", "Cause", "Did"], runRow).catch((why) => [
        note(why.message),
      ]),
      get(path, token),
    ]);
    return [...timeline, ...describe(key)];
  });
}

/** @param {string} app @param {string} key */
function linkTo(app, key, label = `${app}/${key}`) {
  const onclick = () => {
    input("app").value = app;
    input("key").value = key;
    byId("look-up").scrollIntoView({ block: "nearest" });
    show(app, key);
  };
  return element("button", { className: "link", onclick }, label);
}

export function listKeys() {
  const [app, state, age] = ["list-app", "state", "older-than"].map((id) => input(id).value.trim());
  const query = age ? `older-than=${encodeURIComponent(age)}&` : "";
  const path = `v1/lists/${encodeURIComponent(app)}/${encodeURIComponent(state)}?${query}`;
  /** @param {{key: string, since: string}} it */
  const rowOf = (it) => [it.since, linkTo(app, it.key, it.key)];
  showIn("listed", async (token) => {
    const table = await pagedTable(path, token, "keys", ["Since", "Key"], rowOf);
    return table.length ? table : [note("No key is listed so.")];
  });
}

/** @param {number[]} groups those with stuck effects
 * @param {{group: number, state: string}[]} withMessages */
export function listStuck(groups, withMessages) {
  showIn("stuck", async (token) => {
    /** @param {string} field @param {string[]} paths */
    const all = (field, paths) =>
      Promise.all(paths.map(async (path) => (await get(`${path}&limit=${STUCK_PER_GROUP}`, token))[field]));
    /** @type {[Effect[][], Message[][]]} */
    const [effects, messages] = await Promise.all([
      all(
        "effects",
        groups.map((group) => `v1/groups/${group}/effects?stuck=true`),
      ),
      all(
        "messages",
        withMessages.map((it) => `v1/groups/${it.group}/messages?state=${it.state}`),
      ),
    ]);
    const effectRows = effects
      .flat()
      .sort((a, b) => b.ageSeconds - a.ageSeconds)
      .map((it) => [linkTo(it.app, it.key), ...effectRow(it)]);
    const messageRows = messages.flat().map((it) => [linkTo(it.app, it.key), ...messageRow(it)]);
    const isCut = [...effects, ...messages].some((page) => page.length === STUCK_PER_GROUP);
    return [
      ...tableOf(["Key", "Effect", "Call", "State", "Age", ""], effectRows),
      ...tableOf(["Key", "Message", "To", "State", ""], messageRows),
      ...(isCut ? [note("There are more. See `semel effects list --stuck` and `semel messages list`.")] : []),
    ];
  });
}
