// Elements are only ever built from nodes and text, so nothing in a document or a name can become markup.

export type Child = Node | string | false | undefined;
type Attributes = Record<string, string | number | boolean | undefined | ((event: never) => unknown)>;

/** Until the promise that a handler returns has settled, a second press does nothing. A form may be sent again with other values. */
function onceAtATime(handle: (event: never) => unknown): EventListener {
  const underWay = new Set<string>();
  return (event) => {
    const fields = event.currentTarget instanceof HTMLFormElement ? [...event.currentTarget.elements] : [];
    const values = JSON.stringify(fields.map((field) => (field as HTMLInputElement).value));
    if (underWay.has(values)) return event.preventDefault();
    const work = handle(event as never);
    if (!(work instanceof Promise)) return;
    underWay.add(values);
    void work.finally(() => underWay.delete(values));
  };
}

function fill<E extends HTMLElement | SVGElement>(element: E, attributes: Attributes, children: Child[]): E {
  for (const [name, value] of Object.entries(attributes)) {
    const waits = (name === "onclick" || name === "onsubmit") && !attributes["data-repeats"];
    if (typeof value === "function") element.addEventListener(name.slice(2), waits ? onceAtATime(value) : (value as EventListener));
    else if (name === "style") element.style.cssText = String(value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  element.append(...children.filter((child) => child !== undefined && child !== false));
  return element;
}

export function h<K extends keyof HTMLElementTagNameMap>(tag: K, attributes: Attributes = {}, ...children: Child[]) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: keyof SVGElementTagNameMap, attributes: Attributes = {}, ...children: Child[]) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** A value that the node wrote into the page. */
export const setting = (name: string) => document.querySelector<HTMLMetaElement>(`meta[name=${name}]`)?.content ?? "";

/** Leaves the element alone, with its focus and any click under way, unless the text differs. */
export function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

/** Makes one of the Trusted Types policies that the page's security policy names. Without Trusted Types, the rule applies all the same. */
export function trusted(name: string, kind: "createHTML" | "createScriptURL", rule: (input: string) => string): (input: string) => string {
  type Policies = { createPolicy(name: string, rules: object): Record<string, typeof rule> };
  const policy = (globalThis as { trustedTypes?: Policies }).trustedTypes?.createPolicy(name, { [kind]: rule });
  return policy ? (input) => policy[kind](input) : rule;
}

/** Takes one of the browser's own Ctrl keys, wherever the focus is, unless a dialog is open. */
export function onShortcut(key: string, action: () => void): void {
  addEventListener("keydown", (event) => {
    if (event.key !== key || !(event.ctrlKey || event.metaKey) || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    action();
  });
}
