import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import type { TestContext } from "node:test";
import { binary } from "./cluster";

// These lie below the ports that the system gives to outgoing connections, which could take one before its node does, and below the lab's.
const [firstPort, blocks, blockSize] = [7500, 100, 8];

/** Claims a block of ports for as long as this process lives, by listening on its first. */
export async function freePorts(count: number): Promise<number[]> {
  for (let first = firstPort; first < firstPort + blocks * blockSize; first += blockSize) {
    const guard = createServer().listen(first, "127.0.0.1").unref();
    const claimed = await once(guard, "listening").catch(() => false);
    if (claimed) return Array.from({ length: count }, (_, i) => first + 1 + i);
  }
  throw new Error("no free ports on loopback");
}

export async function stop(node: ChildProcess): Promise<void> {
  if (node.kill("SIGKILL")) await once(node, "exit");
}

function removeSeal(data: string): void {
  const name = createHash("sha256").update(data).digest("hex").slice(0, 24);
  rmSync(`/dev/shm/quillmesh-seal-${process.geteuid?.()}-${name}`, { force: true });
}

/** Three nodes, set up as an operator would, with more `settings` in the cluster file, at its end or with each node. */
export async function startSecure(t: TestContext, settings = "", env = {}, ofNodes: string[] = []) {
  const cwd = mkdtempSync(`${tmpdir()}/quillmesh-secure-`);
  const run = (...args: string[]) => execFileSync(binary, args, { cwd, encoding: "utf8", stdio: "pipe" }).trim();
  const ports = await freePorts(7);
  const sites = ["east", "north", "west"];
  const urls = sites.map((_, i) => `https://127.0.0.1:${ports[i]}`);
  run("init", ".", ...sites.map((site, i) => `--node=${site}/${site}1=127.0.0.1:${ports[i + 3]},${urls[i]}`));
  const described = readFileSync(`${cwd}/cluster.toml`, "utf8").replace(/\[\[node\]\]/g, (head) => `${head}\n${ofNodes.shift() ?? ""}`);
  writeFileSync(`${cwd}/cluster.toml`, described + settings);
  run("init", ".");
  const serve = (site: string) => [
    "serve",
    `--cluster=nodes/${site}/${site}1/cluster.toml`,
    `--site=${site}`,
    `--node=${site}1`,
    `--data=${site}`,
  ];
  const start = (site: string) => spawn(binary, serve(site), { cwd, stdio: "ignore", env: { ...process.env, ...env } });
  const nodes = sites.map(start);
  t.after(async () => {
    await Promise.all(nodes.map(stop));
    for (const site of sites) removeSeal(`${cwd}/${site}`);
    rmSync(cwd, { recursive: true });
  });
  const admin = ["--ca=ca.pem", "--credential-file=admin.credential", "--timeout=90s", `--url=${urls[2]}`];
  return {
    urls,
    nodes,
    issue: (name: string, role: string, ...flags: string[]) => run("credential", name, `--role=${role}`, "--docs=*", ...flags),
    /** An editor's credential for no document but those that are shared with them. */
    issueGuest: (name: string) => run("credential", name, "--role=editor", "--docs=own"),
    administer: (...args: string[]) => run(...args, ...admin),
    /** Starts the first node again with wrong addresses for all its links, so that it hears nobody. */
    async restartCutOff(): Promise<void> {
      await stop(nodes[0]);
      const file = `${cwd}/nodes/east/east1/cluster.toml`;
      const mislead = (settings: string, port: number, i: number) => settings.replace(`:${ports[i + 3]}`, `:${port}`);
      writeFileSync(file, [ports[6], 1, 2].reduce(mislead, readFileSync(file, "utf8")));
      nodes[0] = start(sites[0]);
    },
    revoke: (name: string) => run("revoke", `--name=${name}`, ...admin),
  };
}
