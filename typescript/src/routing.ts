import type { Connections, Response } from "./connections.js";
import { SemelError } from "./errors.js";

/** What `GET /v1/routing` gives. Each group lists its nodes, the preferred primary first. */
interface ClusterMap {
  cluster: string;
  version: number;
  nodes: { id: number; url: string }[];
  groups: number[][];
  /** The clusters that restores have replaced by this one. */
  ancestors?: string[];
}

const QUESTION_MILLIS = 2000;

const CRC_TABLE = Uint32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? (crc >>> 1) ^ 0x82f63b78 : crc >>> 1;
  return crc;
});

/** The group of a key, from the CRC-32C of its UTF-8. */
export function groupOf(key: string, groups: number): number {
  let crc = ~0;
  for (const byte of Buffer.from(key)) crc = (crc >>> 8) ^ (CRC_TABLE[(crc ^ byte) & 0xff] ?? 0);
  const mixed = BigInt.asUintN(64, BigInt(~crc >>> 0) * 0x9e3779b97f4a7c15n) >> 32n;
  return Number((mixed * BigInt(groups)) >> 32n);
}

/** One group's nodes, and which of them is taken for its primary. */
export class Route {
  readonly cluster: string;
  primary: string;
  readonly #members: string[];
  #question: Promise<unknown> | undefined;

  constructor(
    private readonly group: number,
    private readonly map: ClusterMap,
    private readonly connections: Connections,
    private readonly onAnswer: (response?: Response) => void,
  ) {
    this.cluster = map.cluster;
    this.#members = (map.groups[group] ?? []).flatMap((id) => this.#urlOf(id) ?? []);
    this.primary = this.#members[0] ?? "";
  }

  /** Turns from a node that has not served a request, to the one that it names or else to the next. */
  passOver(node: string, response?: Response): void {
    if (this.primary !== node) return;
    const named = response && this.#namedIn(response);
    const next = this.#members[(this.#members.indexOf(node) + 1) % this.#members.length] ?? node;
    this.primary = named !== undefined && named !== node ? named : next;
  }

  /** Asks the other nodes whether one has taken over from a silent one. Requests that wait share the question. */
  async hasMovedFrom(silent: string): Promise<boolean> {
    const ask = async (node: string) => {
      const answer = await this.connections.send(node, { path: `/v1/routing/${this.group}` }, QUESTION_MILLIS).result;
      const response = typeof answer === "string" ? undefined : answer;
      if (response && this.#namedIn(response) === node) this.primary = node;
      this.onAnswer(response);
    };
    if (this.primary === silent) {
      this.#question ??= Promise.all(this.#members.filter((node) => node !== silent).map(ask)).finally(() => {
        this.#question = undefined;
      });
      await this.#question;
    }
    return this.primary !== silent;
  }

  #namedIn(response: Response): string | undefined {
    const isOurs = (response.headers["semel-cluster"] ?? this.cluster) === this.cluster;
    return isOurs ? this.#urlOf(Number(response.headers["semel-primary"])) : undefined;
  }

  #urlOf(id: number): string | undefined {
    return this.map.nodes.find((node) => node.id === id)?.url;
  }
}

/** The routes of a cluster's groups, which it learns from any node. */
export class Routing {
  #map: ClusterMap | undefined;
  #routes: Route[] = [];
  #fetch: Promise<SemelError | undefined> | undefined;
  #fetchedAt = Number.NEGATIVE_INFINITY;
  #isClosed = false;

  constructor(
    private readonly seeds: readonly string[],
    private readonly connections: Connections,
  ) {}

  /** The key's route, or why no node has given the map. */
  async routeOf(key: string): Promise<Route | SemelError> {
    const failure = this.#map === undefined ? await this.#refresh() : undefined;
    const route = this.#routes[groupOf(key, this.#routes.length)];
    return route ?? failure ?? new SemelError("unreachable", "the cluster has no groups");
  }

  /** Fetches the map again after an attempt has failed, unless its response shows the same map. */
  doubt(response?: Response): void {
    const isSame =
      response?.headers["semel-cluster"] === this.#map?.cluster &&
      Number(response?.headers["semel-map"]) <= (this.#map?.version ?? 0);
    if (!isSame && !this.#isClosed && performance.now() - this.#fetchedAt > QUESTION_MILLIS) void this.#refresh();
  }

  close(): void {
    this.#isClosed = true;
  }

  #refresh(): Promise<SemelError | undefined> {
    const nodes = new Set([...this.seeds, ...(this.#map?.nodes.map((node) => node.url) ?? [])]);
    const shown = new Map<string, ClusterMap | undefined>();
    const shortOfSeeds = new SemelError(
      "unreachable",
      `a cluster must answer at, or list, most of ${this.seeds.join(", ")}; give the client current URLs, as the cluster file has them`,
    );
    const ask = async (node: string) => {
      let map: ClusterMap | undefined;
      try {
        map = await this.#fetchFrom(node);
      } finally {
        this.#weigh(shown.set(node, map));
      }
      if (this.#map === undefined) throw shortOfSeeds;
    };
    this.#fetch ??= Promise.any([...nodes].map(ask))
      .then(
        () => undefined,
        ({ errors }: { errors: SemelError[] }) =>
          errors.find((each) => each.code !== "unreachable") ??
          (errors.includes(shortOfSeeds) ? shortOfSeeds : errors[0]),
      )
      .finally(() => {
        this.#fetch = undefined;
        this.#fetchedAt = performance.now();
      });
    return this.#fetch;
  }

  async #fetchFrom(node: string): Promise<ClusterMap> {
    const response = await this.connections.send(node, { path: "/v1/routing" }, QUESTION_MILLIS).result;
    if (typeof response === "string") throw new SemelError("unreachable", response);
    if (response.status !== 200) throw problemIn(response);
    return JSON.parse(response.text) as ClusterMap;
  }

  /** `shown` has the map of each node that has answered in this round, and nothing for one that has failed. */
  #weigh(shown: Map<string, ClusterMap | undefined>): void {
    for (const map of shown.values()) {
      if (map && this.#supersedes(map, shown)) {
        this.#routes = map.groups.map((_, group) => new Route(group, map, this.connections, (it) => this.doubt(it)));
        this.#map = map;
      }
    }
  }

  /** An address may have passed to a stranger, so an unrelated cluster needs most seeds, and ours mostly gone. */
  #supersedes(map: ClusterMap, shown: Map<string, ClusterMap | undefined>): boolean {
    const ours = this.#map;
    if (ours === undefined) return this.#isFirstChoice(map, shown);
    if (map.cluster === ours.cluster) return map.version > ours.version;
    if (map.ancestors?.includes(ours.cluster)) return true;
    if (ours.ancestors?.includes(map.cluster)) return false;
    const seeds = this.seeds.filter((seed) => shown.get(seed)?.cluster === map.cluster);
    const mayStay = ours.nodes.filter(({ url }) => !shown.has(url) || shown.get(url)?.cluster === ours.cluster);
    return 2 * seeds.length > this.seeds.length && 2 * mayStay.length <= ours.nodes.length;
  }

  /** The first cluster needs most seeds: those that it lists, and those that give it or one that it replaced. */
  #isFirstChoice({ cluster, nodes, ancestors = [] }: ClusterMap, shown: Map<string, ClusterMap | undefined>): boolean {
    const listed = nodes.map(({ url }) => (URL.canParse(url) ? new URL(url).origin : url));
    const names = [cluster, ...ancestors];
    const own = this.seeds.filter(
      (seed) => listed.includes(seed) || names.some((it) => it === shown.get(seed)?.cluster),
    );
    const isReplaced = [...shown.values()].some((other) => other?.ancestors?.includes(cluster));
    return !isReplaced && 2 * own.length > this.seeds.length;
  }
}

/** The error that a problem document describes. Anything else comes from something in between. */
export function problemIn(response: Response): SemelError {
  if (!response.headers["content-type"]?.startsWith("application/problem+json")) {
    return new SemelError("unreachable", `an answer with status ${response.status} is not Semel's`);
  }
  const { code, detail } = JSON.parse(response.text) as { code: string; detail: string };
  return new SemelError(code, detail);
}
