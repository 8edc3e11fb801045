// Single sign-on, shares and walls, against a real provider.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { pause } from "../src/client/client";
import { eventually, launch, Person } from "./person";
import { startProvider } from "./provider";
import { freePorts, startSecure, stop } from "./secure";

async function startFirm(t: TestContext) {
  const browser = await launch();
  t.after(() => browser.close());
  const [port] = await freePorts(1);
  const settings = `
[sign_on]
issuer = "http://localhost:${port}"
client_id = "quillmesh"
group = [
  { name = "staff", role = "reader", docs = ["*"] },
  { name = "property", role = "editor", docs = ["lease*"] },
  { name = "clerks", role = "editor" },
]
`;
  const cluster = await startSecure(t, settings, { QUILLMESH_SIGN_ON_SECRET: "hush" });
  // The provider allows the foreign page too, so that it is the node that must refuse it.
  const provider = await startProvider(port, [...cluster.urls.map((url) => `${url}/`), "https://evil.example/"]);
  t.after(provider.stop);
  const arrive = () => Person.arrive(browser, "ignored");
  const { request } = (await arrive()).computer;
  for (const url of cluster.urls) await eventually(async () => assert.equal((await request.get(`${url}/readyz`)).status(), 200));
  return { ...cluster, provider, arrive, request };
}

const signOn = "text=Sign in with your firm's account";

async function logIn({ page }: Pick<Person, "page">, login: string): Promise<void> {
  await page.click(signOn);
  await page.fill("input[name=login]", login);
  await page.click("text=Log in");
}

const credentialOf = async ({ page }: Person) => ({ Authorization: `Bearer ${await page.evaluate(() => localStorage.credential)}` });

test("one sign-in serves every tab and site, outlasts the provider and a site, and ends everywhere", async (t) => {
  const { urls, nodes, provider, arrive, request, administer } = await startFirm(t);
  const asa = await arrive();
  await asa.page.goto(urls[0]);
  await logIn(asa, "asa");
  await asa.page.waitForSelector("text=Signed in as Åsa Berg");
  await asa.page.fill("input[placeholder]", "Lease");
  await asa.page.click("text=Create");
  await asa.indicates("saved");
  await asa.type("One");
  await asa.indicates("saved");

  // When her credential ends, she signs in again in a new tab, and the first saves what it held.
  await asa.page.route("**/edits", (route) => route.abort());
  await asa.type("!");
  administer("revoke", "--name=asa");
  await pause(1000); // A login's time is in whole seconds, and one in the second of the revocation is revoked too.
  const [popup] = await Promise.all([asa.computer.waitForEvent("page"), asa.page.click(signOn)]);
  await logIn({ page: popup }, "asa");
  await asa.page.unrouteAll();
  await asa.indicates("saved");
  const headers = await credentialOf(asa);
  const elsewhere = await (await asa.newTab()).open(`${urls[1]}/d/lease`);

  provider.stop();
  const sameSite = await (await asa.newTab()).open(`${urls[0]}/d/lease`);
  await sameSite.page.close();
  await stop(nodes[0]);
  await asa.type(", two");
  await asa.indicates("saved");
  await eventually(async () => assert.equal(await elsewhere.text(), "One!, two"));
  const passages = await (await request.get(`${urls[1]}/v1/docs/lease/passages`, { headers })).text();
  assert.match(passages, /"author":"Åsa Berg \(asa\)"/);
  assert.equal((await request.put(`${urls[1]}/v1/docs/will`, { headers })).status(), 403, "she may only read outside her own group's");

  await provider.start();
  await elsewhere.page.goto(urls[1]);
  await elsewhere.page.click("text=Sign out");
  await elsewhere.page.waitForSelector(".question");
  await asa.page.waitForSelector(".question");
  for (const url of urls.slice(1)) assert.equal((await request.get(`${url}/v1/me`, { headers })).status(), 401);
  await elsewhere.page.goto(urls[2]); // The provider still knows her.
  await elsewhere.page.waitForSelector(".question");
  assert.equal(provider.logins, 2);
  await eventually(async () => assert.match(administer("audit", "--who=asa"), /"sign_in".*"open","doc":"lease".*"refused".*"sign_out"/s));
  assert.deepEqual(asa.troubles, []);
});

test("a bad token, code, state or redirect signs nobody in", async (t) => {
  const { urls, provider, arrive, request } = await startFirm(t);
  const genuine = await arrive();
  await genuine.page.goto(urls[0]);
  const finishing = genuine.page.waitForRequest("**/v1/sign-in/finish");
  await logIn(genuine, "asa");
  await genuine.page.waitForSelector("text=Signed in as Åsa Berg");

  const eve = await arrive();
  async function isRefused(complaint: RegExp, login = "asa", person = eve): Promise<void> {
    await logIn(person, login);
    assert.match((await person.page.textContent(".complaint:not(:empty)"))!, complaint);
    assert.equal(await person.page.evaluate(() => localStorage.credential), undefined);
  }
  await eve.page.goto(urls[0]);
  const tamperings: [RegExp, (token: string) => string][] = [
    [/expected audience/, (token) => provider.resign(token, { aud: "payroll" })],
    [/another client/, (token) => provider.resign(token, { aud: ["quillmesh", "payroll"], azp: "payroll" })],
    [/different provider/, (token) => provider.resign(token, { iss: "https://evil.example" })],
    [/expired/, (token) => provider.resign(token, { exp: Math.floor(Date.now() / 1000) - 60 })],
    [/signature/, (token) => provider.resign(token, {}, true)],
    [/another sign-in/, () => provider.lastToken],
  ];
  for (const [complaint, tamper] of tamperings) {
    provider.tamper = tamper;
    await isRefused(complaint);
  }
  provider.tamper = undefined;

  await eve.page.route(/\/auth\?/, (route) =>
    route.continue({
      url: route
        .request()
        .url()
        .replace(/state=[^&]*/, "state=forged"),
    }),
  );
  await isRefused(/not begun in this tab/);

  const visitor = await arrive();
  await visitor.page.goto(urls[0]);
  await isRefused(/visitor is in no group/, "visitor", visitor);

  const data = (await finishing).postDataJSON();
  const status = async (path: string, data: object) => (await request.post(urls[1] + path, { data })).status();
  assert.equal(await status("/v1/sign-in/finish", data), 401, "a code that was used");
  assert.equal(await status("/v1/sign-in", { redirect: `${urls[0]}/` }), 200);
  for (const redirect of ["https://evil.example/", `${urls[0]}@evil.example/`, `${urls[0]}/d/x`]) {
    assert.equal(await status("/v1/sign-in", { redirect }), 403, redirect);
    assert.equal(await status("/v1/sign-in/finish", { ...data, redirect }), 403, redirect);
  }
});

test("a share lets someone in, and a wall puts them out while they watch", async (t) => {
  const { urls, arrive, issue } = await startFirm(t);
  const [asa, rex, admin] = [await arrive(), await arrive(), await arrive()];
  await Promise.all([asa.page.goto(urls[0]), rex.page.goto(urls[1]), admin.page.goto(`${urls[2]}/access`)]);
  await Promise.all([logIn(asa, "asa"), logIn(rex, "rex")]);
  await rex.page.waitForSelector("text=There are no documents yet");
  await asa.page.fill("input[placeholder]", "Lease");
  await asa.page.click("text=Create");
  await asa.indicates("saved");
  await asa.type("One");
  await asa.page.click("button:text-is('Share')");
  await asa.page.fill(".sharing input", "Rex");
  await asa.page.selectOption("[aria-label=Role]", "editor");
  await asa.page.click(".sharing .primary");
  await asa.page.waitForSelector("text=Rex may edit");
  await asa.page.fill(".sharing input", "rex");
  await asa.page.selectOption("[aria-label=Role]", "reader");
  await asa.page.click(".sharing .primary");
  await asa.page.waitForSelector("text=rex may read");
  assert.equal(await asa.page.locator(".shares li").count(), 1, "the lower role replaces the higher");
  await asa.page.click("text=Done");
  await eventually(() => rex.open(`${urls[1]}/d/lease`));
  await rex.type("vandalism");
  await eventually(async () => assert.equal(await rex.text(), "One"));

  await admin.page.fill(".question input", issue("root", "administrator"));
  await admin.page.press(".question input", "Enter");
  await admin.page.fill("[placeholder^=Documents]", "lease*");
  await admin.page.fill("[aria-label=Groups]", "Banking, Finance");
  await admin.page.fill("[aria-label=Groups] >> nth=1", "clerks");
  const refused = rex.page.waitForResponse((response) => response.url().includes("/watch") && response.status() === 403);
  await admin.page.click("button:text-is('Raise')");
  await admin.page.waitForSelector("text=the group Banking, Finance, the group clerks");
  await admin.page.waitForSelector("text=Nobody who has signed in matches “Banking, Finance”:");
  await refused;
  await rex.page.goto(urls[1]);
  await rex.page.waitForSelector("text=There are no documents yet");
  await admin.page.waitForSelector("td:text-is('Åsa Berg (asa)')");
  await admin.page.click("button:text-is('Show')");
  await admin.page.waitForSelector("td:text-is('raise_wall')");
  assert.deepEqual([...asa.troubles, ...rex.troubles, ...admin.troubles], []);

  await admin.page.route("**/admin/revocations", (route) => route.fulfill({ json: { confirmed: true, waiting: ["northmoor"] } }));
  await admin.page.click("button:text-is('Revoke')");
  await admin.page.waitForSelector("[role=status]:has-text('has not reached northmoor') code:has-text('--here')");
});
