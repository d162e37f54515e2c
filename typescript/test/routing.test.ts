import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import { type TestContext, test } from "node:test";
import { Client } from "../src/index.js";

interface Cluster {
  name: string;
  version: number;
  members: Node[];
  primary: number;
  ancestors?: string[];
}

/** Plays a node of a cluster with one group. Its connections pass through a relay, which can forget them. */
class Node {
  url = "";
  cluster: Cluster = { name: "", version: 0, members: [], primary: 0 };
  isSilent = false;
  readonly #relayed: net.Socket[] = [];

  static async start(context: TestContext): Promise<Node> {
    const node = new Node();
    const server = http2.createServer((request, response) => node.#answer(request, response));
    const relay = net.createServer((outer) => {
      const inner = net.connect((server.address() as net.AddressInfo).port, "127.0.0.1");
      for (const socket of [outer, inner]) node.#relayed.push(socket.on("error", () => {}));
      outer.pipe(inner).pipe(outer);
    });
    for (const each of [server, relay]) await once(each.listen(0, "127.0.0.1"), "listening");
    node.url = `http://127.0.0.1:${(relay.address() as net.AddressInfo).port}`;
    context.after(() => {
      for (const socket of node.#relayed) socket.destroy();
      for (const each of [server, relay]) each.close();
    });
    return node;
  }

  forgetConnections(): void {
    for (const socket of this.#relayed) socket.unpipe();
  }

  #answer(request: http2.Http2ServerRequest, response: http2.Http2ServerResponse): void {
    if (this.isSilent) return;
    const { name, version, members, primary, ancestors } = this.cluster;
    const routing = { "semel-cluster": name, "semel-map": version, "semel-primary": primary };
    if (request.url.startsWith("/v1/routing")) {
      const nodes = members.map(({ url }, id) => ({ id, url }));
      const map = { cluster: name, version, nodes, ancestors, groups: [nodes.map(({ id }) => id)] };
      response.writeHead(200, routing).end(JSON.stringify(map));
    } else if (members[primary] === this && (request.headers["semel-cluster"] ?? name) === name) {
      response.end(JSON.stringify({ result: this.url }));
    } else {
      response.writeHead(421, { ...routing, "content-type": "application/problem+json", "semel-applied": "no" });
      response.end(JSON.stringify({ code: "not-primary", detail: "scripted" }));
    }
  }
}

function found(name: string, members: Node[]): Cluster {
  const cluster = { name, version: 1, members, primary: 0 };
  for (const node of members) node.cluster = cluster;
  return cluster;
}

/** Three nodes, whose first has answered the client once, and a spare. */
async function start(context: TestContext, seeds = 3) {
  const node = () => Node.start(context);
  const nodes = await Promise.all([node(), node(), node(), node()]);
  nodes[3].cluster = found("ours", nodes.slice(0, 3));
  const client = new Client({ nodes: nodes.slice(0, seeds).map(({ url }) => url), deadlineMillis: 30_000 });
  context.after(() => client.close());
  const answerer = async () => (await client.command("app", "key", "name")).result;
  assert.equal(await answerer(), nodes[0].url);
  return { nodes, answerer };
}

for (const seeds of [1, 3])
  test(`another cluster's node at one of ${seeds} seeds gets no command`, async (context) => {
    const { nodes, answerer } = await start(context, seeds);
    found("ours", [nodes[3], nodes[1], nodes[2]]).version = 2;
    found("theirs", [nodes[0]]);
    assert.equal(await answerer(), nodes[3].url);
  });

async function firstAnswerer(context: TestContext, seeds: Node[], deadlineMillis = 30_000) {
  const client = new Client({ nodes: seeds.map(({ url }) => url), deadlineMillis });
  context.after(() => client.close());
  return (await client.command("app", "key", "name")).result;
}

test("a client starts with the cluster of most seeds, though a stranger answers first", async (context) => {
  const { nodes } = await start(context);
  found("theirs", [nodes[3]]);
  assert.equal(await firstAnswerer(context, [nodes[3], nodes[2], nodes[1]]), nodes[0].url);
});

test("a client starts with neither of two clusters that have one seed each", async (context) => {
  const { nodes } = await start(context);
  found("theirs", [nodes[3]]);
  await assert.rejects(firstAnswerer(context, [nodes[3], nodes[0]], 500), { code: "unreachable" });
});

test("a client starts with no stranger while its other seeds are down", async (context) => {
  const { nodes } = await start(context);
  found("theirs", [nodes[3]]);
  for (const node of nodes.slice(0, 3)) node.isSilent = true;
  await assert.rejects(firstAnswerer(context, nodes, 3000), { code: "unreachable", message: /most of/ });
});

test("a client starts from the one live node, which lists its other seeds", async (context) => {
  const { nodes } = await start(context);
  for (const node of nodes.slice(1)) node.isSilent = true;
  assert.equal(await firstAnswerer(context, nodes.slice(0, 3)), nodes[0].url);
});

test("a client starts from one URL that no node has, such as a load balancer's", async (context) => {
  const { nodes } = await start(context);
  assert.equal(await firstAnswerer(context, [nodes[3]]), nodes[0].url);
});

test("a client starts from five other names for nodes while two are down", async (context) => {
  const { nodes } = await start(context);
  const names = await Promise.all(Array.from({ length: 5 }, () => Node.start(context)));
  for (const [index, node] of names.entries()) Object.assign(node, { cluster: nodes[0].cluster, isSilent: index < 2 });
  assert.equal(await firstAnswerer(context, names), nodes[0].url);
});

test("a restored cluster at most of the seeds is followed", async (context) => {
  const { nodes, answerer } = await start(context);
  found("restored", [nodes[3], nodes[0], nodes[1]]);
  assert.equal(await answerer(), nodes[3].url);
});

test("the cluster's successor is followed from any one seed", async (context) => {
  const { nodes, answerer } = await start(context, 4);
  found("restored", [nodes[3]]).ancestors = ["ours"];
  for (const node of nodes.slice(0, 3)) node.isSilent = true;
  assert.equal(await answerer(), nodes[3].url);
});

test("a silent primary's successor is found at a new address", async (context) => {
  const { nodes, answerer } = await start(context);
  Object.assign(found("ours", [nodes[0], nodes[1], nodes[3]]), { version: 2, primary: 2 });
  nodes[0].isSilent = true;
  nodes[2].isSilent = true;
  assert.equal(await answerer(), nodes[3].url);
});

test("a connection that a firewall has forgotten is replaced within the call", async (context) => {
  const { nodes, answerer } = await start(context);
  nodes[0].forgetConnections();
  assert.equal(await answerer(), nodes[0].url);
});
