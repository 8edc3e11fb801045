import { spawn } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { Client } from "../src/client";

export const binary = resolve(process.env.QUILLMESH ?? "../quillmesh");

export interface Site {
  name: string;
  url: string;
  /** A client that knows no other site. */
  client: Client;
}

/** Three real nodes behind delaying links, run by `quillmesh dev`. */
export async function startCluster(...flags: string[]) {
  const dev = spawn(binary, ["dev", "--port=0", "--json", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => dev.kill());
  const exited = once(dev, "exit");
  const failed = exited.then(() => Promise.reject(new Error("quillmesh dev exited")));
  const [line] = await Promise.race([once(createInterface(dev.stdout), "line"), failed]);
  const state: { control: string; sites: { name: string; nodes: { url: string }[] }[] } = JSON.parse(line);

  return {
    sites: state.sites.map(({ name, nodes: [{ url }] }): Site => ({ name, url, client: new Client({ urls: [url] }) })),
    async order(
      action: "cut" | "heal" | "kill" | "stop" | "wipe" | "restart" | "pause" | "resume",
      site?: { name: string },
      other?: { name: string },
    ): Promise<void> {
      const body = JSON.stringify({ target: site?.name, other: other?.name });
      const request = { method: "POST", headers: { "Content-Type": "application/json" }, body };
      const response = await fetch(`${state.control}/${action}`, request);
      if (!response.ok) throw new Error(`${action}: ${await response.text()}`);
    },
    async stop(): Promise<void> {
      dev.kill();
      await exited;
    },
  };
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

/** Creates a document, and waits until every site has it. */
export async function createDocument({ sites }: Cluster, doc: string, text: string): Promise<void> {
  const { version: base } = await sites[0].client.create(doc);
  const { version } = await sites[0].client.edit(doc, { base, patches: [{ at: 0, insert: text }] });
  await Promise.all(sites.map((site) => site.client.read(doc, { after: [version], to: 0 })));
}
