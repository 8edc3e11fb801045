import { Link } from "../client/link";
import { h, setText } from "../ui/dom";
import { siteName } from "../ui/words";

interface State {
  sites: { name: string; cut: boolean }[];
}

/** Buttons that cut a site off and heal it, through the control endpoint that only `quillmesh dev` has. */
export function faultButtons(url: string): HTMLElement {
  const control = new Link({ site: "", url }, undefined);
  const row = h("div", { class: "row faults" });
  let sites: State["sites"] = [];

  async function ask(path: string, body?: object): Promise<void> {
    sites = (await control.json<State>(path, { body }).catch(() => undefined))?.sites ?? sites;
    sites.sort((a, b) => a.name.localeCompare(b.name));
    sites.forEach(({ name, cut }, i) => {
      const button =
        row.children[i] ?? row.appendChild(h("button", { onclick: () => ask(sites[i].cut ? "/heal" : "/cut", { target: name }) }));
      button.classList.toggle("primary", cut);
      setText(button, `${cut ? "Heal" : "Cut off"} ${siteName(name)}`);
    });
  }
  void ask("/state");
  setInterval(() => ask("/state"), 1000);
  return row;
}
