// The connections to the node that is in use, and one exchange on them.

import { randomUUID } from "node:crypto";
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import type { SecureContextOptions } from "node:tls";

import { another, type Answer, Canvass } from "./canvass.js";
import * as clusters from "./clusters.js";
import { Compass } from "./compass.js";
import { accepts, findLight, late } from "./dark.js";
import { newLookup } from "./names.js";
import { isFromNode } from "./response.js";

/** A node answers within this many milliseconds, also in a failover. Each byte that moves starts it again. */
const silence = 10_000;
/** Buffers on the way hide a request's progress. So once a large one has timed out, the next get the time to go at this many bytes a millisecond. */
const slowest = 2;
const piece = 8 << 10;
/** A node's largest answer has 4 MiB as protobuf, and JSON takes six bytes for a control character. */
const maxAnswerBytes = 64 << 20;
/** Once an answer was another request's, no connection is used twice for so long. */
const wary = 60_000;
// A distance is the least of so many round trips, each of which may take so long.
const probes = 4;
const probeTime = 3000;

interface Probe {
  visit: number;
  agent: http.Agent;
  /** The cluster to name, while the client has none. */
  meant?: string;
}

export class Link {
  /** It rises whenever the connections are dropped. Modulo their number, it is the address in use. */
  visit = 0;
  readonly #compass: Compass;
  #surveying = false;
  #closed = false;
  // The last visit that a broken connection ended, and when.
  #broke = -1;
  #brokeAt = -Infinity;
  readonly #nodes: URL[];
  readonly #secure: boolean;
  readonly #tls?: SecureContextOptions;
  readonly #lookup = newLookup();
  #agent: http.Agent;
  #slow = false;
  /** The requests that a node may hold. */
  readonly #holds = new Set<http.ClientRequest>();
  readonly #answeredAt: number[] = [];
  #waryUntil = -Infinity;
  /** The last answer's connection could not be used again. Whoever closes first keeps a port taken for a minute, so the other end is asked to. */
  #singleUse = false;
  // The cluster that requests are meant for, and the one that each address has named since that last answered.
  #cluster = "";
  readonly #named: string[] = [];
  /** For each address, its first visit at which most had named another. */
  readonly #outvotedAt: number[] = [];
  /** The lineage that the client was last served under. Machines that a recovery gave up refuse a request that names it. */
  #lineage = "";
  /** It is dropped once the client knows its cluster. */
  #canvass?: Canvass;
  // The cluster that the program has named, and the first that the client has left for a restored one.
  readonly #told: string;
  #first = "";
  /** What was last told in Waybill-Source. */
  #source = "";
  #hasOutbox = false;
  /** The client was told its cluster or remembers it, and that has not answered yet. */
  #isUnheard = false;

  constructor(nodes: readonly string[], tls?: SecureContextOptions, cluster: string = "") {
    if (cluster !== "" && !clusters.isID(cluster)) {
      throw new TypeError("cluster must be an id, as on the first line of waybill status");
    }
    if (nodes.length === 0 || nodes.some((node) => !/^https?:\/\//.test(node))) {
      throw new TypeError("nodes must be URLs, such as https://10.0.0.1:7400");
    }
    this.#nodes = nodes.map((node) => ({ url: new URL(node), lot: Math.random() })).sort((a, b) => a.lot - b.lot).map(({ url }) => url);
    if (this.#nodes.some((node) => /[^/]/.test(node.pathname) || node.search || node.username || node.password)) {
      throw new TypeError("a node's URL has only a host and a port: a path, a query or a user would not be sent");
    }
    this.#secure = Boolean(tls) || this.#nodes.some((node) => node.protocol === "https:");
    if (this.#secure && this.#nodes.some((node) => node.protocol !== "https:")) {
      throw new TypeError("with TLS, every node's URL must begin with https://");
    }
    this.#tls = { ...tls };
    this.#agent = this.#newAgent();
    this.#compass = new Compass(nodes.length);
    if (!this.#secure && nodes.length > 1) {
      this.#canvass = new Canvass(nodes.length, (...question) => this.#askCluster(...question));
    }
    this.#told = cluster;
    this.#keepTo(cluster);
  }

  /** Keeps to the cluster that an outbox's file remembers, unless the program has named another, or an earlier outbox knows a later one. */
  recall(remembered: string): void {
    const ids = clusters.idsOf(remembered);
    if (remembered && ["", ...remembered.split("/")[0].split("+")].includes(this.#told)) {
      if (!this.#hasOutbox || ["", ...ids].includes(this.#cluster)) {
        this.#keepTo(remembered);
      } else if (!clusters.idsOf(this.toRemember()).some((id) => ids.includes(id))) {
        throw new TypeError(`this outbox is for cluster ${remembered}, and another on its client for ${this.#cluster}: give each its own client`);
      }
    }
    this.#hasOutbox = true;
  }

  #keepTo(text: string): void {
    const [visited, source = ""] = text.split("/");
    const ids = visited.split("+");
    this.#source = source || this.#source;
    if (this.#cluster !== ids.at(-1)) {
      [this.#cluster, this.#lineage, this.#canvass] = [ids.at(-1)!, clusters.lineageOf(ids[0]), undefined];
      [this.#first, this.#source, this.#isUnheard] = [ids[0], source, true];
    } else if (ids.length > 1 || !this.#first) {
      this.#first = ids[0];
    }
  }

  toRemember(): string {
    return clusters.textOf(this.#first, this.#cluster, this.#source);
  }

  /** Sends a request, which the node may hold for `wait` milliseconds, and reads its answer. A probe has a way of its own. */
  async exchange(path: string, token: string, data: Buffer | undefined, signal: AbortSignal, wait: number, probe?: Probe) {
    const { visit, agent } = probe ?? { visit: this.visit, agent: this.#agent };
    if (this.#canvass && !probe) {
      const cluster = this.#cluster || (await this.#canvass.cluster(visit % this.#nodes.length, token, signal));
      this.#cluster ||= cluster;
      this.#canvass = this.#cluster ? undefined : this.#canvass;
    }
    const canvass = probe && this.#canvass;
    const [tag, named, meant, known] = [randomUUID(), this.#lineage, probe?.meant || this.#cluster, this.toRemember()];
    const headers = {
      "Waybill-Request": tag,
      ...(this.#singleUse && !probe && { Connection: "close" }),
      ...(data && { "Content-Type": "application/json", "Content-Length": data.length }),
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(meant && { "Waybill-Cluster": meant }),
      ...(known && { "Waybill-Known": known }),
      ...(named && { "Waybill-Lineage": named }),
      ...(canvass && { "Waybill-Addresses": canvass.addresses.map((i) => this.#nodes[i].host).join() }),
    };
    const url = new URL(path, this.#nodes[visit % this.#nodes.length]);
    const request = (this.#secure ? https : http).request(url, { agent, headers, signal, method: data ? "POST" : "GET" });
    if (probe) { // It must not keep a program from ending.
      request.on("socket", (socket) => socket.unref());
    }
    if (wait > 0) {
      this.#holds.add(request);
    }
    const [size, began] = [data?.length ?? 0, performance.now()];
    const patience = silence + (this.#slow ? size / slowest : 0);

    let timer: NodeJS.Timeout | undefined;
    let [sending, suspected] = [true, Boolean(probe)];
    const giveUp = (): void => {
      reset(request.socket);
      request.destroy(new Error("the node did not answer"));
    };
    /** The node may keep the request for `held` of those milliseconds. */
    const allow = (milliseconds: number, held = 0) => {
      const timeOut = (after: number): NodeJS.Timeout =>
        setTimeout(() => {
          this.#slow ||= size > piece;
          giveUp();
        }, after).unref();
      const suspect = async (): Promise<void> => {
        const waiting = timeOut(milliseconds - late - held);
        [timer, suspected] = [waiting, true];
        if (await this.#leavesTheDark(visit, () => timer === waiting && !this.#closed) && !request.destroyed) {
          giveUp();
        }
      };
      clearTimeout(timer);
      timer = suspected ? timeOut(milliseconds) : setTimeout(suspect, late + held).unref();
    };
    const sendFrom = (at: number) => {
      if (!sending) {
        return;
      }
      allow(at > 0 || !data ? patience + wait : silence, wait);
      if (at < size) {
        request.write(data!.subarray(at, at + piece), () => sendFrom(at + piece));
      } else {
        request.end();
      }
    };
    try {
      const head = await new Promise<http.IncomingMessage>((resolve, reject) => {
        request.on("error", reject).on("response", (response) => {
          const echo = response.headers["waybill-request"];
          this.#singleUse = echo !== tag || performance.now() <= this.#waryUntil;
          request.shouldKeepAlive &&= !this.#singleUse;
          if (echo && echo !== tag) {
            this.#waryUntil = performance.now() + wary;
            request.destroy();
            reject(new Error("the answer was that of another request"));
          } else {
            resolve(response);
          }
        });
        sendFrom(0);
      });
      sending = false;
      allow(silence);
      this.#answeredAt[visit % this.#nodes.length] = performance.now();
      // A late answer to a request that named an earlier lineage must not take the client back.
      if (!canvass && this.#lineage === named) {
        this.#lineage = nameIn(head, "waybill-lineage") || named;
      }
      if (headers.Connection && head.headers.connection === "close" && head.complete) { // Node closes as soon as the answer is read.
        await closing(head.socket);
      }
      const pieces: Buffer[] = [];
      let received = 0;
      for await (const more of head) {
        allow(silence);
        pieces.push(more);
        if ((received += more.length) > maxAnswerBytes) {
          throw new Error("the answer is too large to be a node's");
        }
      }
      if (size > piece) {
        this.#slow = performance.now() - began > silence / 2;
      }
      return { head, body: Buffer.concat(pieces).toString() };
    } catch (error) {
      const broke = request.reusedSocket && ["ECONNRESET", "EPIPE"].includes((error as NodeJS.ErrnoException).code ?? "");
      if (broke && !probe && performance.now() - this.#brokeAt > silence) {
        [this.#broke, this.#brokeAt] = [visit, performance.now()];
      }
      throw error;
    } finally {
      sending = false;
      clearTimeout(timer);
      this.#holds.delete(request);
      if (!request.writableEnded) {
        request.destroy();
      }
    }
  }

  /** Another cluster becomes ours, as after a restore, only if it has most addresses and a round of all finds ours at none. An unrelated one never does. */
  hear(visit: number, cluster: string, unrelated: boolean, source: string, token: string): void {
    if (!this.#surveying && this.#compass.isDue()) {
      void this.#survey(this.visit, token);
    }
    if (/^[!-~]+$/.test(cluster)) {
      this.#named[visit % this.#nodes.length] = cluster;
      const votes = this.#named.filter((named) => named === cluster).length;
      const count = this.#nodes.length;
      // A restore may have fewer nodes, so dead addresses have no say at a client's start. The way back needs them.
      const voters = this.#isUnheard && cluster !== this.#first ? this.#named.filter(Boolean).length : count;
      // Any address may close the round, as the one that began it may have died.
      const wentRound = 2 * votes > voters && visit > (this.#outvotedAt[visit % count] ??= visit);
      if (!this.#cluster || this.#cluster === cluster || (!unrelated && (votes === count || wentRound))) {
        this.#first ||= this.#cluster;
        this.#cluster = cluster;
        this.#isUnheard = false;
        this.#named.fill("");
        this.#outvotedAt.length = 0;
        this.#source = source || this.#source;
      }
    }
  }

  /** Goes on to another address, or returns false if only an old connection has broken. */
  leave(visit: number): boolean {
    const here = visit % this.#nodes.length;
    if (visit === this.visit) { // Else another call has left it already.
      this.#move(visit === this.#broke ? here : this.#compass.after(here));
    }
    return visit !== this.#broke;
  }

  /** Leaves a node that fails only some shards, once another has answered. A silent one would hold up all calls. */
  async lookAround(visit: number, token: string): Promise<void> {
    if (this.#surveying || visit !== this.visit) {
      return;
    }
    this.#surveying = true;
    const best = await this.#compass.scout(visit % this.#nodes.length, (address) => this.#measure(address, token));
    this.#surveying = false;
    if (visit === this.visit && !this.#closed) {
      this.#move(best);
    }
  }

  /** Breaks off the reads that wait for events, and so frees their connections. */
  endHolds(): void {
    this.#holds.forEach((request) => request.destroy(new Error("the connection is needed for other calls")));
  }

  close(): void {
    this.#closed = true;
    this.#canvass?.close();
    this.#agent.destroy();
  }

  /** The connections go in any case, as behind a balancer only a new one leads elsewhere. */
  #move(address: number): void {
    const count = this.#nodes.length;
    this.visit += count - (this.visit % count) + address;
    this.#agent.maxFreeSockets = 0;
    Object.values(this.#agent.freeSockets).flat().forEach((socket) => socket?.destroy());
    this.#agent = this.#newAgent();
  }

  /** Says whether a visit's machine accepts no connection although another does, while its caller `waits` for progress. If so, the link has left it. */
  async #leavesTheDark(visit: number, waits: () => boolean): Promise<boolean> {
    const count = this.#nodes.length;
    if (count === 1 || performance.now() - (this.#answeredAt[visit % count] ?? -Infinity) < late) {
      return false;
    }
    // A dial that nobody waits for counts as accepted, which ends the search.
    const dial = async (address: number, limit: number): Promise<boolean> => !waits() || accepts(this.#nodes[address], this.#lookup, limit);
    const there = await findLight(visit % count, () => this.visit % count, this.#compass, dial);
    if (there === undefined || !waits()) {
      return false;
    }
    if (this.visit % count !== there) {
      this.#move(there);
    }
    return true;
  }

  async #survey(visit: number, token: string): Promise<void> {
    this.#surveying = true;
    const here = visit % this.#nodes.length;
    const best = await this.#compass.survey(here, (address) => this.#measure(address, token));
    this.#surveying = false;
    if (visit !== this.visit) {
      this.#compass.lookAgain();
    } else if (best !== here) {
      this.#move(best);
    }
  }

  async #measure(address: number, token: string): Promise<number> {
    const probe = { visit: address, agent: this.#newAgent() };
    let least = Infinity;
    try {
      for (let i = 0; i < probes && !this.#closed; i++) {
        const began = performance.now();
        if ((await this.exchange("/readyz?traffic", token, undefined, AbortSignal.timeout(probeTime), 0, probe)).head.statusCode !== 200) {
          return Infinity;
        }
        least = Math.min(least, performance.now() - began);
      }
      return least;
    } catch {
      return Infinity;
    } finally {
      probe.agent.destroy();
    }
  }

  async #askCluster(address: number, token: string, meant: string, ends: AbortSignal): Promise<Answer | undefined> {
    const probe = { visit: address, agent: this.#newAgent(), meant };
    try {
      const { head, body } = await this.exchange("/v1/time", token, undefined, ends, 0, probe);
      const [cluster, status] = [nameIn(head, "waybill-cluster"), head.statusCode ?? 0];
      if (cluster) {
        return { address, cluster, listed: "waybill-listed" in head.headers };
      }
      const response = { status, body: JSON.parse(body) };
      const refuses = meant !== "" && response.body.cause === "NOT_SERVING";
      return (refuses || status < 500) && isFromNode("/v1/time", response) ? { address, cluster: refuses ? another : meant, listed: false } : undefined;
    } catch {
      return undefined;
    } finally {
      probe.agent.destroy();
    }
  }

  #newAgent(): http.Agent {
    const pooling = { keepAlive: true, maxFreeSockets: 4, autoSelectFamily: true, lookup: this.#lookup };
    return this.#secure ? new https.Agent({ ...pooling, ...this.#tls }) : new http.Agent(pooling);
  }
}

/** Gives a header's value if it is safe to send back. */
function nameIn(head: http.IncomingMessage, header: string): string {
  const value = String(head.headers[header] ?? "");
  return /^[!-~]+$/.test(value) ? value : "";
}

/** Gives the other end a moment to close first. */
function closing(socket: Socket): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, 100);
    socket.once("close", () => {
      clearTimeout(timer);
      resolve();
    });
  });
}

/** What was given up must not go on filling a slow link. Node can reset only a plain connection. */
function reset(socket: Socket | null): void {
  if (socket && !socket.connecting && !("encrypted" in socket)) {
    socket.resetAndDestroy();
  }
}
