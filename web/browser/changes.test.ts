// What the page last says of a change is what the cluster ends with, wherever the connection is lost, and whether or not it is cancelled.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Request } from "playwright-core";
import { Client } from "../src/client";
import { pause } from "../src/client/client";
import { type Action, actions, type Scene } from "./changes";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";

process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0"; // The nodes are this test's own, with an authority of their own.

/** The connection is lost before the press, with the change's request, or with its answer. */
type Loss = "before" | "during" | "after";
const cases = (["before", "during", "after"] as Loss[]).flatMap((loss) => [true, false].map((cancels) => ({ loss, cancels })));
/** The client waits no longer between two attempts. */
const longestPauseMs = 1500;

const isChange = (request: Request) => request.method() !== "GET" && !/\/(cursors|seen|catch-up|which-turn)\b/.test(request.url());

/** Takes over a computer's connection to every site. */
async function connectionOf({ computer }: Person) {
  const line = { loses: undefined as Loss | undefined, isDown: false, changes: 0, delivered: undefined as unknown };
  await computer.route("**/v1/**", async (route) => {
    const { loses } = line;
    if (!line.isDown && isChange(route.request())) {
      line.changes++;
      line.loses = undefined;
      line.isDown = !!loses; // At once, or the page would repeat a slow request at another site.
      if (loses === "after") await (line.delivered = route.fetch());
      if (loses) return route.abort().catch(() => {});
    }
    await (line.isDown ? route.abort() : route.continue()).catch(() => {});
  });
  return line;
}

async function check(action: Action, scene: Scene, url: string, loss: Loss, cancels: boolean): Promise<void> {
  const { client, person, page, name } = scene;
  const says = (state: string) => page.waitForSelector(`.waiting [data-state=${state}]`);
  const warnsOnLeaving = () => page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  if (!action.path) await client.edit(name, { base: (await client.create(name)).version, patches: [{ at: 0, insert: "Pay in 30 days." }] });
  await action.given?.(scene);
  const line = await connectionOf(person);
  await (action.path ? page.goto(url + action.path) : person.open(`${url}/d/${name}`));
  const press = await action.reach(scene);

  Object.assign(line, { loses: loss === "before" ? undefined : loss, isDown: loss === "before" });
  await press();
  await eventually(async () => assert.ok(line.isDown));
  await line.delivered;
  await says(loss === "before" ? "waiting" : "sent");
  assert.equal(await warnsOnLeaving(), !action.isKept);
  const isStopped = cancels && loss === "before";
  if (cancels) {
    await page
      .getByRole("button", { name: action.cancel ?? "Cancel it", exact: true })
      .last()
      .click();
    await says(isStopped ? "cancelled" : "doubt");
  }

  line.isDown = false;
  if (isStopped) await pause(longestPauseMs);
  else if (cancels && !action.leaves) await says("done");
  else await page.waitForSelector(".waiting", { state: "detached" });
  assert.deepEqual([await action.isDone(scene), line.changes > 0], [!isStopped, !isStopped]);
  await eventually(async () => assert.equal(await warnsOnLeaving(), false));
  assert.deepEqual(
    person.troubles.filter((trouble) => !trouble.startsWith("dialog:")),
    [],
  );
}

// Each action is cancelled before it is sent, and has one of the other cases. With EVERY=1 it has them all.
test("a change ends as the page says", { concurrency: 3 }, async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue } = await startSecure(t);
  const credential = issue("root", "administrator");
  const client = new Client({ urls: [urls[0]], credential, name: "root" });
  await client.setMatter("acme", { team: [] });

  const runs = Object.entries(actions).flatMap(([title, action], i) =>
    cases.flatMap(({ loss, cancels }, j) => {
      if (!process.env.EVERY && j !== 0 && j !== 1 + (i % (cases.length - 1))) return [];
      return t.test(`${title}, lost ${loss}${cancels ? ", cancelled" : ""}`, async (t) => {
        const person = await Person.arrive(browser, "ignored");
        t.after(() => person.computer.close());
        await person.computer.addInitScript((secret) => location.host && sessionStorage.setItem("credential", secret), credential);
        await check(action, { client, person, page: person.page, name: `case-${i}-${j}`, issue }, urls[0], loss, cancels);
      });
    }),
  );
  await Promise.all(runs);
});
