// The editor behind real nginx, which sends each node its own address as the Host, speaks HTTP/1.0 to it, and buffers its answers.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { type TestContext, test } from "node:test";
import { eventually, launch, Person } from "./person";
import { startProvider } from "./provider";
import { freePorts, startSecure, stop } from "./secure";

function startNginx(t: TestContext, servers: string[]): void {
  const dir = mkdtempSync(`${tmpdir()}/quillmesh-nginx-`);
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((use) => `${use}_temp_path ${use};`).join(" ");
  const settings = `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${folders} ${servers.join(" ")} }`;
  writeFileSync(`${dir}/nginx.conf`, settings);
  const env = { PATH: `${process.env.PATH}:${resolve("../.bin")}` };
  const nginx = spawn("nginx", ["-p", dir, "-c", "nginx.conf", "-e", "stderr"], { env, stdio: "ignore" });
  t.after(async () => {
    await stop(nginx);
    rmSync(dir, { recursive: true });
  });
}

const byDefault = (port: number, node: string) =>
  `server { listen 127.0.0.1:${port}; location / { proxy_pass ${node}; proxy_ssl_protocols TLSv1.3; } }`;

/** The slash after the node's URL also has nginx decode paths. */
const compressing = (port: number, node: string) =>
  byDefault(port, `${node}/`).replace("location", "gzip on; gzip_types *; gzip_min_length 0; location");

async function signIn({ page }: Person, url: string, credential: string): Promise<void> {
  await eventually(async () => assert.equal((await page.goto(url))?.status(), 200));
  await page.fill(".question input", credential);
  await page.click(".question button");
}

async function beginLease(person: Person): Promise<void> {
  await person.page.fill("input[placeholder]", "Lease");
  await person.page.click("text=Create");
  await person.indicates("saved");
  await person.type("One");
}

test("people write together through nginx, and a page at a public URL fails over to another", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const [unlisted, ...ports] = await freePorts(4);
  const publicURLs = ports.map((port) => `http://127.0.0.1:${port}`);
  const ofNodes = publicURLs.map((url) => `public_url = "${url}"`);
  const { urls, nodes, issue } = await startSecure(t, "", {}, ofNodes);
  startNginx(t, [byDefault(unlisted, urls[2]), ...ports.map((port, i) => compressing(port, urls[i]))]);

  const [ada, rex] = [await Person.arrive(browser, "ignored"), await Person.arrive(browser, "ignored")];
  const asked = new Set<string>();
  ada.computer.on("request", (request) => asked.add(new URL(request.url()).origin));
  const bothRead = (text: string) => eventually(async () => assert.deepEqual([await ada.text(), await rex.text()], [text, text]));

  const headers = { Authorization: `Bearer ${issue("tester", "reader")}` };
  const read = async (url: string) => (await fetch(url, { headers })).json();

  await eventually(async () => assert.equal((await read(`${publicURLs[0]}/v1/nodes`)).nodes.length, 3));
  await signIn(ada, publicURLs[0], issue("ada", "editor"));
  await beginLease(ada);

  // Nobody has told the nodes of this proxy.
  await eventually(async () => assert.equal((await read(`http://127.0.0.1:${unlisted}/v1/docs/lease`)).text, "One"));
  await signIn(rex, `http://127.0.0.1:${unlisted}/d/lease`, issue("rex", "editor"));
  await bothRead("One");
  await rex.type("Clause ");
  await bothRead("Clause One");

  await stop(nodes[0]);
  await ada.type(", two");
  await ada.indicates("saved");
  await bothRead("Clause One, two");
  assert.ok(asked.size > 1 && [...asked].every((origin) => publicURLs.includes(origin)), [...asked].join(" "));
  assert.deepEqual([...ada.troubles, ...rex.troubles], []);
});

test("one balancer can send each of a page's requests to another site", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const [port] = await freePorts(1);
  const publicURL = `http://127.0.0.1:${port}`;
  const { urls, nodes, issue } = await startSecure(t, "", {}, Array(3).fill(`public_url = "${publicURL}"`));
  const headers = { Authorization: `Bearer ${issue("tester", "reader")}` };
  const read = async (path: string) => (await fetch(publicURL + path, { headers })).json();
  const upstream = `upstream all { ${urls.map((url) => `server ${new URL(url).host} max_fails=0;`).join(" ")} }`;
  startNginx(t, [upstream, byDefault(port, "https://all")]);
  await eventually(async () => {
    for (const _ of urls) assert.equal((await read("/v1/nodes")).nodes.length, 3);
  });

  const ada = await Person.arrive(browser, "ignored");
  await signIn(ada, `${publicURL}/cluster`, issue("ada", "editor"));
  await eventually(async () => assert.equal(await ada.page.locator(".site:not(.down)").count(), 3));
  await ada.page.goto(publicURL);
  await beginLease(ada);
  await stop(nodes[0]);
  await ada.type(", two");
  await ada.indicates("saved");
  await eventually(async () => assert.equal((await read("/v1/docs/lease")).text, "One, two"));
  assert.equal(await ada.text(), "One, two");
  assert.deepEqual(ada.troubles, []);
});

test("single sign-on returns to a public URL, and may end at another node than it began at", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const [port, unlisted, issuer] = await freePorts(3);
  const [publicURL, unlistedURL] = [port, unlisted].map((port) => `http://127.0.0.1:${port}`);
  const settings = `[sign_on]
issuer = "http://localhost:${issuer}"
client_id = "quillmesh"
group = [{ name = "staff", role = "editor", docs = ["*"] }]`;
  const ofNodes = Array(3).fill(`public_url = "${publicURL}"`);
  const { urls } = await startSecure(t, `\n${settings}`, { QUILLMESH_SIGN_ON_SECRET: "hush" }, ofNodes);
  t.after((await startProvider(issuer, [`${publicURL}/`, `${unlistedURL}/`])).stop);
  const upstream = `upstream all { ${urls.map((url) => `server ${new URL(url).host} max_fails=0;`).join(" ")} }`;
  startNginx(t, [upstream, byDefault(port, "https://all"), byDefault(unlisted, urls[0])]);
  const asa = await Person.arrive(browser, "ignored");
  for (const url of [...urls, publicURL]) {
    await eventually(async () => assert.equal((await asa.computer.request.get(`${url}/readyz`)).status(), 200));
  }

  const signOn = "text=Sign in with your firm's account";
  await asa.page.goto(publicURL);
  await asa.page.click(signOn);
  await asa.page.fill("input[name=login]", "asa");
  await asa.page.click("text=Log in");
  await asa.page.waitForSelector("text=Signed in as Åsa Berg");
  assert.equal(new URL(asa.page.url()).origin, publicURL);

  // The provider would send a code there, so it is the node that must refuse.
  await asa.page.goto(unlistedURL);
  await asa.page.click(signOn);
  assert.match((await asa.page.textContent(".complaint:not(:empty)"))!, /public_url/);
});
