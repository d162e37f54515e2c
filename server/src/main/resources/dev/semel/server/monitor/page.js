// @ts-check
// Everything from the node goes into the page as text nodes, never as markup.

/** A node waits 3 s for a silent peer, perhaps twice. */
const TIMEOUT_MILLIS = 10_000;

export class TokenNeeded extends Error {}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number} value */
export const count = (value) => Math.round(value).toLocaleString("en");

/** @param {string} tag @param {object} properties @param {(Node | string)[]} children */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Leaves unchanged content alone, so that text can be selected and links keep their focus.
 * @param {string} id @param {HTMLElement[]} children */
export function fill(id, children) {
  const old = byId(id).children;
  if (old.length !== children.length) {
    byId(id).replaceChildren(...children);
    return;
  }
  children.forEach((child, i) => {
    if (!child.isEqualNode(old[i])) {
      old[i].replaceWith(child);
    }
  });
}

/** @param {string} id */
export const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {string[]} headings @param {(Node | string)[][]} rows */
export function tableRows(headings, rows) {
  return [
    element("tr", {}, ...headings.map((heading) => element("th", { scope: "col" }, heading))),
    ...rows.map((row) => element("tr", {}, ...row.map((cell) => element("td", {}, cell)))),
  ];
}

/** @param {string} path @param {string} token */
export async function get(path, token) {
  const response = await fetch(path, {
    headers: token ? { authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  if (response.status === 401) throw new TokenNeeded("the node does not accept that token");
  const answer = await response.json();
  if (token && response.status === 403) throw new TokenNeeded(answer.detail);
  if (!response.ok) throw new Error(answer.detail);
  return answer;
}
