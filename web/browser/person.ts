import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type Browser, type BrowserContext, chromium, firefox, type Page } from "playwright-core";
import { pause } from "../src/client/client";

/** No test depends on speed: this only ends one that is stuck. */
const patienceMs = 90_000;

/** A page whose structure is slow to come first shows its words alone, with no tables or numbers. */
const drawnText = ".sheet:not([aria-busy]) .ProseMirror p";

/** Firefox would otherwise go round the proxy by which a test silences its network. */
const proxyForLoopback = {
  "network.proxy.allow_hijacking_localhost": true,
  "network.proxy.testing_localhost_is_secure_when_hijacked": true,
};

const installed = (command: string) => execFileSync("which", [command], { encoding: "utf8" }).trim();

export function launch(engine: "Chromium" | "Firefox" = "Chromium", downloadsPath?: string): Promise<Browser> {
  // This channel drives an ordinary Firefox, by WebDriver BiDi. Playwright 1.66 asks more of that than Firefox 153 has.
  if (engine === "Firefox")
    return firefox.launch({
      downloadsPath,
      channel: "moz-firefox",
      firefoxUserPrefs: proxyForLoopback,
      executablePath: process.env.FIREFOX ?? installed("firefox-esr"),
    });
  return chromium.launch({ downloadsPath, executablePath: process.env.CHROMIUM ?? installed("chromium"), args: ["--disable-quic"] });
}

/** Repeats a check until it stops throwing. */
export async function eventually<T>(check: () => Promise<T>, withinMs = patienceMs): Promise<T> {
  for (const deadline = Date.now() + withinMs; ; await pause(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Someone at a computer of their own, with one tab open. */
export class Person {
  private constructor(
    readonly computer: BrowserContext,
    readonly page: Page,
    /** Uncaught errors, dialogs and breaches of the content security policy, in any tab. */
    readonly troubles: string[],
  ) {}

  static async arrive(browser: Browser, name: string, proxyURL?: string): Promise<Person> {
    const proxy = proxyURL ? { server: proxyURL, bypass: "<-loopback>" } : undefined;
    const computer = await browser.newContext({ proxy, viewport: { width: 1440, height: 900 }, ignoreHTTPSErrors: true });
    const troubles: string[] = [];
    computer.setDefaultTimeout(patienceMs);
    computer.on("weberror", (error) => troubles.push(String(error.error().stack)));
    computer.on("dialog", (dialog) => (troubles.push(`dialog: ${dialog.message()}`), dialog.accept()));
    computer.on("console", (message) => /Content Security|Trusted|ProseMirror/.test(message.text()) && troubles.push(message.text()));
    await computer.addInitScript((chosen) => location.protocol.startsWith("http") && localStorage.setItem("name", chosen), name);
    return new Person(computer, await computer.newPage(), troubles);
  }

  async newTab(): Promise<Person> {
    return new Person(this.computer, await this.computer.newPage(), this.troubles);
  }

  async open(url: string): Promise<this> {
    await this.page.goto(url);
    await this.page.waitForSelector(drawnText);
    return this;
  }

  async reload(): Promise<void> {
    await this.page.reload();
    await this.page.waitForSelector(drawnText);
  }

  /** The text on screen, which for a short document is all of it. */
  text(): Promise<string> {
    return this.page.$$eval(".ProseMirror p", (lines) => lines.map((line) => line.textContent).join("\n"));
  }

  /** Selects the first `old` that follows `after`, as a drag of the mouse would. */
  async select(after: string, old = ""): Promise<void> {
    const selected = ([before, chosen]: string[]) => {
      const line = [...document.querySelectorAll(".ProseMirror p")].find((l) => l.textContent!.includes(before + chosen))!;
      const place = (offset: number): [Node, number] => {
        const walker = document.createTreeWalker(line, NodeFilter.SHOW_TEXT);
        while (offset > (walker.nextNode() as Text).length) offset -= (walker.currentNode as Text).length;
        return [walker.currentNode, offset];
      };
      const start = line.textContent!.indexOf(before + chosen) + before.length;
      getSelection()!.setBaseAndExtent(...place(start), ...place(start + chosen.length));
      document.dispatchEvent(new Event("selectionchange"));
    };
    await eventually(() => this.page.evaluate(selected, [after, old]));
  }

  async press(...keys: string[]): Promise<void> {
    for (const key of keys) await this.page.keyboard.press(key);
  }

  /** Pastes as if another program had put these types of data on the clipboard. */
  paste(data: Record<string, string>): Promise<void> {
    return this.page.evaluate((types) => {
      const event = new ClipboardEvent("paste", { bubbles: true, cancelable: true });
      Object.defineProperty(event, "clipboardData", { value: { getData: (type: string) => types[type] ?? "" } });
      document.activeElement!.dispatchEvent(event);
    }, data);
  }

  /** Drops a file on the page, or several that differ only in their names. */
  drop(name: string | string[], bytes: Uint8Array): Promise<void> {
    const dropped = ([names, bytes]: readonly [string[], number[]]) => {
      const dataTransfer = new DataTransfer();
      for (const name of names) dataTransfer.items.add(new File([new Uint8Array(bytes)], name));
      const target = document.querySelector(".ProseMirror p") ?? document.body;
      target.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
    };
    return this.page.evaluate(dropped, [[name].flat(), Array.from(bytes)] as const);
  }

  type(text: string): Promise<void> {
    return this.page.keyboard.type(text, { delay: 25 });
  }

  /** Waits until the elements of a selector have just these words. */
  reads(selector: string, ...wanted: string[]): Promise<void> {
    return eventually(async () => assert.deepEqual([await this.page.locator(selector).allTextContents(), this.troubles], [wanted, []]));
  }

  async indicates(state: string): Promise<void> {
    await this.page.waitForSelector(`.indicator[data-state="${state}"]`).catch(async () => {
      const [says, stored] = [await this.page.textContent(".indicator"), await this.page.evaluate(() => JSON.stringify(localStorage))];
      throw new Error(`${this.page.url()} is not ${state}: "${says}". It has stored ${stored}`);
    });
  }
}
