import { Client, isRefusal, type Me, type Node } from "../client";
import { discardDrafts, draftedDocuments } from "../editor/drafts";
import { h } from "./dom";
import { ask, showPage } from "./frame";

/** Who is here, and their way to the cluster. */
export interface Visit {
  client: Client;
  me: Me;
}

/** Finds a node that answers, and signs in if it asks for that. */
export async function connect(): Promise<Visit> {
  const client = new Client({ urls: [location.origin], credential: sessionStorage.getItem("credential") ?? undefined });
  // The list is remembered for the day when this page's own node is the one that is down.
  const known: Node[] = JSON.parse(localStorage.getItem("nodes") ?? "[]");
  if (known.some((node) => node.url === location.origin)) {
    client.nodes = known.toSorted((a, b) => Number(b.url === location.origin) - Number(a.url === location.origin));
  }

  const slow = setTimeout(() => showPage("Quillmesh", h("p", { class: "lede" }, "Looking for a site that answers…")), 1500);
  const me = await client
    .call<Me>("/v1/me")
    .finally(() => clearTimeout(slow))
    .catch((error) => {
      if (!isRefusal(error) || error.status !== 401) throw error;
      showPage("Sign in · Quillmesh");
      return signIn(client);
    });
  const discover = async () => {
    await client.discover();
    if (client.nodes[0].url === location.origin) localStorage.setItem("nodes", JSON.stringify(client.nodes));
  };
  void discover();
  setInterval(() => client.failures === 0 && discover().catch(() => {}), 60_000);
  return { client, me };
}

/** The credential lasts as long as the tab, so a shared computer does not keep it. */
export function signIn(client: Client, sameAs?: Me): Promise<Me> {
  const detail = sameAs
    ? "Your credential is no longer accepted. What you typed is kept, and will be saved once you sign in."
    : "Paste the credential that your administrator gave you.";
  return ask({ title: "Sign in", detail, label: "Credential", action: "Sign in", secret: true }, async (credential) => {
    if (!/^[!-~]+$/.test(credential)) throw new Error("That is not a credential: it has spaces or unusual characters.");
    const trial = new Client({ urls: client.nodes.map((node) => node.url), credential });
    const me = await trial.call<Me>("/v1/me");
    if (sameAs && me.name !== sameAs.name) throw new Error(`This page is open as ${sameAs.name}. Use a credential in that name.`);
    sessionStorage.setItem("credential", (client.credential = credential));
    return me;
  });
}

/** Drafts quote the document, so they must not stay behind on a shared computer. They are also the only copy, so it asks first. */
export function signOut(me: Me): void {
  const unsaved = draftedDocuments(me);
  const warning = `You have unsaved changes in: ${unsaved.join(", ")}. To keep them, cancel and open each document.\n\nSign out and delete them?`;
  if (unsaved.length > 0 && !confirm(warning)) return;
  discardDrafts(me);
  sessionStorage.clear();
  location.assign("/");
}

/** The name that others see. Without security, people choose their own. */
export function displayName(me: Me): string {
  if (me.secure) return me.name;
  if (!localStorage.getItem("name")) localStorage.setItem("name", `Guest ${100 + Math.floor(Math.random() * 900)}`);
  return localStorage.getItem("name")!;
}

export function chooseName(me: Me): Promise<string> {
  const question = {
    title: "Your name",
    detail: "Others see it at your cursor, and beside what you write.",
    label: "Name",
    action: "Use this name",
  };
  return ask({ ...question, value: displayName(me) }, (answer) => {
    const name = answer.toWellFormed();
    if (name === "" || new TextEncoder().encode(name).length > 64) throw new Error("Choose a name of 1 to 64 letters.");
    localStorage.setItem("name", name);
    return name;
  });
}

export const mayEdit = (me: Me) => me.role === "editor" || me.role === "administrator";
