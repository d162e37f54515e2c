// @ts-check

import { listKeys, listStuck, lookUp } from "./key.js";
import { byId, count, element, fill, get, input, TokenNeeded, tableRows } from "./page.js";

/**
 * @typedef {{name: string, kind: string, open: number, inFlight: number, unknown: number,
 *   refused: number, oldestSeconds: number, troubles: string[]}} Backlog
 * @typedef {{group: number, primary?: number, members: number[], sound: number[]}} Group
 * @typedef {{entry: {id: number, http: string, zone: string, state: string},
 *   counters?: Record<string, number>, warnings: string[]}} ClusterNode
 * @typedef {{cluster: string, summary: string, advice: string[], destinations: Backlog[],
 *   nodes: ClusterNode[], groups: Group[], stuckGroups: number[],
 *   stuckMessages: {group: number, state: string}[], timers: number}} Status
 */

const REFRESH_MILLIS = 1000;
const RATES = {
  commands: "Commands/s",
  queries: "Queries/s",
  effectsClosed: "Effects closed/s",
  callsFailed: "Failed calls/s",
  overloadRefusals: "Overloaded/s",
};

let token = "";
/** @type {{status: Status, millis: number} | undefined} */
let last;

/** @param {number} [bytes] */
const mebibytes = (bytes) => (bytes ? `${count(bytes / 2 ** 20)} MiB` : "–");

/** @param {string} id @param {string[]} lines */
function fillList(id, lines) {
  fill(
    id,
    lines.map((line) => element("li", {}, line)),
  );
}

/** A node that has just restarted or fallen silent adds nothing.
 * @param {Status} status @param {string} counter */
function rate(status, counter) {
  if (!last) return "–";
  const before = new Map(last.status.nodes.map((node) => [node.entry.id, node.counters?.[counter]]));
  const gains = status.nodes.map((node) => (node.counters?.[counter] ?? NaN) - (before.get(node.entry.id) ?? NaN));
  const gain = gains.filter((it) => it > 0).reduce((sum, it) => sum + it, 0);
  return count((1000 * gain) / (performance.now() - last.millis));
}

/** @param {Status} status */
function showFigures(status) {
  const figures = [
    ...Object.entries(RATES).map(([counter, label]) => [label, rate(status, counter)]),
    ["Timers", count(status.timers)],
  ];
  fill(
    "figures",
    figures.map(([label, value]) => element("div", {}, element("dt", {}, label), element("dd", {}, value))),
  );
}

/** @param {Status} status */
function showDestinations(status) {
  const rows = status.destinations.map((it) => [
    it.name,
    it.kind,
    ...[it.open, it.inFlight, it.unknown, it.refused].map(count),
    `${count(it.oldestSeconds)} s`,
    element("span", { className: "trouble" }, it.troubles.join("; ")),
  ]);
  const headings = ["Destination", "Kind", "Open", "In flight", "Unknown", "Refused", "Oldest", "Trouble"];
  fill("destinations", tableRows(headings, rows));
}

/** @param {Group} group @param {number} node */
function role(group, node) {
  if (!group.sound.includes(node)) return "down";
  if (group.primary === undefined) return "leaderless";
  return group.primary === node ? "primary" : "backup";
}

/** @param {Status} status */
function showNodes(status) {
  const rows = status.nodes.map(({ entry: node, counters }) => {
    const held = status.groups.filter((group) => group.members.includes(node.id));
    const tiles = held.map((group) => {
      const its = role(group, node.id);
      const properties = { className: `group ${its}`, title: `group ${group.group}: ${its}` };
      return element("span", properties, `${group.group}`);
    });
    const state = node.state.toLowerCase();
    const notes = [node.zone, state !== "active" && state];
    return [
      `${node.id}`,
      element(
        "div",
        {},
        element("a", { href: `${location.protocol}//${node.http}/` }, node.http),
        element("div", { className: "note" }, notes.filter(Boolean).join(", ")),
      ),
      mebibytes(counters?.rssBytes),
      mebibytes(counters?.diskBytes),
      counters ? count(counters.viewChanges) : "–",
      count(held.filter((group) => group.primary === node.id).length),
      element("div", {}, ...tiles),
    ];
  });
  fill("nodes", tableRows(["Node", "Address", "Memory", "Disk", "View changes", "Leads", "Groups"], rows));
}

/** @param {Status} status */
function showAdvice(status) {
  const leaderless = status.groups.filter((group) => group.primary === undefined).length;
  const short = status.groups.filter((group) => group.sound.length < group.members.length).length;
  const lines = [
    ...(leaderless ? [`Groups with no primary: ${leaderless}. Their backlogs are not counted.`] : []),
    ...(short ? [`Groups short of members: ${short}.`] : []),
    ...status.advice,
    ...status.nodes.flatMap((node) => node.warnings.map((warning) => `Node ${node.entry.id}: ${warning}.`)),
  ];
  fillList("advice", lines);
  const stuck = status.stuckGroups.length + status.stuckMessages.length;
  byId("all-well").hidden = lines.length + stuck > 0;
  byId("list-stuck").hidden = stuck === 0;
}

/** @param {Status} status */
function show(status) {
  document.title = byId("title").textContent = `Semel cluster ${status.cluster}`;
  byId("summary").textContent = status.summary;
  fillList("warnings", []);
  showAdvice(status);
  showFigures(status);
  showDestinations(status);
  showNodes(status);
  Object.assign(byId("status"), { hidden: false, className: "" });
  byId("sign-in").hidden = true;
  last = { status, millis: performance.now() };
}

async function refresh() {
  try {
    show(await get("v1/cluster/status", token));
  } catch (failure) {
    byId("status").className = "stale";
    if (failure instanceof TokenNeeded) {
      byId("sign-in").hidden = false;
      byId("summary").textContent = "This node asks for a token.";
      fillList("warnings", token ? ["The node does not accept that token."] : []);
    } else {
      fillList("warnings", [`This node gives no status (${failure}).${last ? " What is shown is out of date." : ""}`]);
    }
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

/** @param {string} id @param {() => void} action */
function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("sign-in", () => (token = input("token").value.trim()));
onSubmit("look-up", lookUp);
onSubmit("list-keys", listKeys);
byId("list-stuck").addEventListener("click", () =>
  listStuck(last?.status.stuckGroups ?? [], last?.status.stuckMessages ?? []),
);
refresh();
