import { Client, isFinal, type Me, type Node } from "../client";
import { discardDrafts, draftedDocuments, onSigningOut } from "../editor/drafts";
import { h } from "../ui/dom";
import { ask, showPage } from "../ui/frame";
import { displayName, type Visit } from "../ui/visit";
import { drawCurtain } from "./curtain";
import { endSignOn, goToProvider, hasTriedSignOn, offersSignOn, onSharedCredential, returnFromProvider, sharedCredential } from "./sign-on";

export const whoAmI = (client: Client) => client.call<Me>("/v1/me", { query: { doc: location.pathname.match(/^\/d\/(.+)/)?.[1] } });

/** Finds a node that answers, and signs in if it asks for that. */
export async function connect(): Promise<Visit> {
  const client = new Client({ urls: [location.origin], credential: sessionStorage.getItem("credential") ?? sharedCredential() });
  // The list is remembered for the day when this page's own node is the one that is down.
  const known: Node[] = JSON.parse(localStorage.getItem("nodes") ?? "[]");
  if (known.some((node) => node.url === location.origin)) {
    client.nodes = known.toSorted((a, b) => Number(b.url === location.origin) - Number(a.url === location.origin));
  }

  const complaint = await returnFromProvider(client);
  const safe = h(
    "p",
    {},
    "Any words that you had not yet saved are kept in this browser, and are sent when one does. Do not clear its data.",
  );
  const slow = setTimeout(() => showPage("Quillmesh", h("p", { class: "lede" }, "Looking for a site that answers…"), safe), 1500);
  const me = await whoAmI(client)
    .finally(() => clearTimeout(slow))
    .catch((error) => {
      if (!isFinal(error) || error.status !== 401) throw error;
      showPage("Sign in · Quillmesh");
      return signIn(client, undefined, complaint);
    });
  client.writeAs(me.secure ? me.name : "editor");
  onSharedCredential((credential) => !credential && !sessionStorage.getItem("credential") && leaveSignedOut());
  onSigningOut(me, (discards) => {
    if (discards) sessionStorage.clear();
    leaveSignedOut();
  });
  const discover = async () => {
    await client.discover();
    if (client.nodes[0].url === location.origin) localStorage.setItem("nodes", JSON.stringify(client.nodes));
  };
  void discover();
  setInterval(() => client.failures === 0 && discover().catch(() => {}), 60_000);
  return { client, me };
}

/** The person has signed out in another tab. They are not here to let a page go that asks first, so it is cleared before. */
function leaveSignedOut(): void {
  sessionStorage.removeItem("credential");
  drawCurtain("Quillmesh", h("h1", {}, "You have signed out"));
  location.assign("/");
}

/** Tells whom a credential is for. It throws if that is not the person who has this page open. */
async function tryCredential(client: Client, credential: string, sameAs?: Me): Promise<Me> {
  if (!/^[!-~]+$/.test(credential)) throw new Error("That is not a credential: it has spaces or unusual characters.");
  // A node that has restarted while cut off can vouch for nobody, but it names the others.
  const trial = new Client({ urls: client.nodes.map((node) => node.url), credential });
  await trial.discover();
  const me = await whoAmI(trial);
  if (sameAs && me.name !== sameAs.name) throw new Error(`This page is open as ${sameAs.name}. Use a credential in that name.`);
  client.credential = credential;
  return me;
}

/** A page that holds typing must not leave, so it has the sign-in done in another tab. */
function signOnControl(client: Client, inNewTab: boolean, complaint = ""): HTMLElement {
  const label = "Sign in with your firm's account";
  const says = h("p", { class: "complaint", role: "alert" }, complaint);
  const go = () => void goToProvider(client, false).catch((error) => (says.textContent = error.message));
  const onclick = inNewTab ? () => open("/", "_blank", "noopener") : go;
  return h("div", { class: "sign-on" }, h("button", { class: "primary", type: "button", onclick }, label), says);
}

/** Waits for a sign-in, here or in another tab. A pasted credential lasts as long as the tab, so a shared computer does not keep it. */
export async function signIn(client: Client, sameAs?: Me, complaint?: string): Promise<Me> {
  const offered = await offersSignOn(client);
  if (offered && !sameAs && !hasTriedSignOn()) complaint = await goToProvider(client, true).catch((error) => error.message);

  const done = new AbortController();
  const inOtherTab = new Promise<Me>((resolve) => {
    const take = (credential?: string) => credential && tryCredential(client, credential, sameAs).then(resolve, () => {});
    onSharedCredential(take, done.signal);
    if (sharedCredential() !== client.credential) take(sharedCredential());
  });
  const question = {
    title: "Sign in",
    detail: sameAs
      ? "Your credential is no longer accepted. What you typed is kept, and will be saved once you sign in."
      : `${offered ? "Use your firm's account, or paste" : "Paste"} the credential that your administrator gave you.`,
    first: offered && signOnControl(client, sameAs !== undefined, complaint),
    label: "Credential",
    action: offered ? "Use this credential" : "Sign in",
    secret: true,
    signal: done.signal,
  };
  const pasted = ask(question, async (credential) => {
    const me = await tryCredential(client, credential, sameAs);
    sessionStorage.setItem("credential", credential);
    return me;
  });
  return Promise.race([pasted, inOtherTab]).finally(() => done.abort());
}

/** Drafts quote the document, so they must not stay behind on a shared computer. They are also the only copy, so it asks first. */
export async function signOut({ client, me }: Visit): Promise<void> {
  const unsaved = draftedDocuments(me);
  const warning = `You have unsaved changes in: ${unsaved.join(", ")}. To keep them, cancel and open each document.\n\nSign out and delete them?`;
  if (unsaved.length > 0 && !confirm(warning)) return;
  discardDrafts(me);
  sessionStorage.clear();
  if (!(await endSignOn(client))) alert("No site could confirm that you have signed out. Log out of your firm's account too.");
  location.assign("/");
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
