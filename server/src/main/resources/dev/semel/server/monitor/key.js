// @ts-check
// The parts of the page that show users' data, and so need the operator's token.

import { byId, count, element, get, input, TokenNeeded, tableRows } from "./page.js";

/**
 * @typedef {{text?: string, base64?: string, cut: boolean}} Excerpt
 * @typedef {{id: string, destination: string, path: string, app: string, key: string, state: string,
 *   ageSeconds: number, mayHaveActed: boolean, detail: string, idempotencyKey: string,
 *   bodies?: {request?: Excerpt, status?: number, answer?: Excerpt}}} Effect
 * @typedef {{group: number, more: string[], effects: Effect[],
 *   records: {name: string, expires?: string, value: Excerpt}[],
 *   timers: {name: string, dueMillis: number, command: string, input: string, failure?: string}[],
 *   messages: {id: string, state: string, targetApp: string, targetKey: string, command: string,
 *     input: string, why: string}[]}} Key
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

/** @param {Key} key */
function describe(key) {
  /** @param {string} name @param {string[]} headings @param {(Node | string)[][]} rows */
  const section = (name, headings, rows) => [
    ...(rows.length ? [element("table", {}, ...tableRows(headings, rows))] : []),
    ...(key.more.includes(name) ? [note(`It has more ${name}. See \`semel key show\`.`)] : []),
  ];
  const records = key.records.map((it) => [it.name, it.expires ?? "never", code(excerpt(it.value))]);
  const timers = key.timers.map((it) => [
    it.name,
    new Date(it.dueMillis).toISOString(),
    it.command,
    facts({ Input: it.input, Stuck: it.failure }),
  ]);
  const messages = key.messages.map((it) => [
    it.id,
    `${it.targetApp}/${it.targetKey}/${it.command}`,
    it.state,
    facts({ Input: it.input, Why: it.why }),
  ]);
  const all = [
    ...section("records", ["Record", "Expires", "Value"], records),
    ...section("effects", ["Open effect", "Call", "State", "Age", ""], key.effects.map(effectRow)),
    ...section("timers", ["Timer", "Due", "Command", ""], timers),
    ...section("messages", ["Open message", "To", "State", ""], messages),
  ];
  return all.length ? all : [note("Nothing was found. The application and the key must match exactly.")];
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
    return [element("p", { className: "trouble" }, needsToken ? "This needs the operator token." : `${failure}`)];
  });
  latest.set(id, loading);
  const children = await loading;
  if (latest.get(id) === loading)
    byId(id).replaceChildren(...children, note(`As of ${new Date().toLocaleTimeString()}.`));
}

export function lookUp() {
  const path = `v1/keys/${encodeURIComponent(input("app").value.trim())}/${encodeURIComponent(input("key").value)}`;
  showIn("found", async (token) => describe(await get(path, token)));
}

/** @param {Effect} effect */
function linkTo(effect) {
  const onclick = () => {
    input("app").value = effect.app;
    input("key").value = effect.key;
    byId("look-up").scrollIntoView({ block: "nearest" });
    lookUp();
  };
  return element("button", { className: "link", onclick }, `${effect.app}/${effect.key}`);
}

/** @param {number[]} groups */
export function listStuck(groups) {
  showIn("stuck", async (token) => {
    /** @type {{effects: Effect[]}[]} */
    const pages = await Promise.all(
      groups.map((group) => get(`v1/groups/${group}/effects?stuck=true&limit=${STUCK_PER_GROUP}`, token)),
    );
    const effects = pages.flatMap((page) => page.effects).sort((a, b) => b.ageSeconds - a.ageSeconds);
    const rows = effects.map((effect) => [linkTo(effect), ...effectRow(effect)]);
    const isCut = pages.some((page) => page.effects.length === STUCK_PER_GROUP);
    return [
      element("table", {}, ...tableRows(["Key", "Effect", "Call", "State", "Age", ""], rows)),
      ...(isCut ? [note("There are more. See `semel effects list --stuck`.")] : []),
    ];
  });
}
