// Single sign-on: the way to the firm's identity provider and back. docs/api.md has the requests.

import { type Client, isFinal } from "../client";
import { type Call, Link } from "../client/link";

/** What a tab keeps while it is at the provider. It stays after a failure, so that the tab does not go there again unasked. */
interface Attempt {
  secret: string;
  path: string;
  silent: boolean;
}

const redirect = `${location.origin}/`;
const leaving = new Promise<never>(() => {});

/** A credential from single sign-on is shared by all tabs. It ends by itself, or with signing out. */
export const sharedCredential = () => localStorage.getItem("credential") ?? undefined;

/** Calls back when another tab signs in, or with nothing when it signs out. */
export function onSharedCredential(changed: (credential?: string) => void, signal?: AbortSignal): void {
  addEventListener("storage", (event) => event.key === "credential" && changed(event.newValue ?? undefined), { signal });
}

/** Asks each node once. Unlike `client.call` it gives up, since the provider may be down for hours. */
async function askAny<T>(client: Client, path: string, call: Call): Promise<T> {
  let failure: unknown;
  for (const node of new Set([client.link.node, ...client.nodes])) {
    try {
      return await new Link(node, client.credential).json<T>(path, call);
    } catch (error) {
      if (isFinal(error)) throw error;
      failure ??= error;
    }
  }
  throw failure;
}

export const offersSignOn = async (client: Client) => (await client.call<{ offered: boolean }>("/v1/sign-in")).offered;

export const hasTriedSignOn = () => sessionStorage.getItem("sign-on") !== null;

export async function goToProvider(client: Client, silent: boolean): Promise<never> {
  const { url, secret } = await askAny<{ url: string; secret: string }>(client, "/v1/sign-in", { body: { redirect, silent } });
  sessionStorage.setItem("sign-on", JSON.stringify({ secret, path: location.pathname, silent } satisfies Attempt));
  if (silent) location.replace(url);
  else location.assign(url);
  return leaving;
}

/** Finishes a sign-in if this page is the provider's answer, and returns to where it began. It resolves to a complaint, if there is one. */
export async function returnFromProvider(client: Client): Promise<string | undefined> {
  const answer = new URLSearchParams(location.search);
  const attempt: Attempt | null = JSON.parse(sessionStorage.getItem("sign-on") ?? "null");
  if (!answer.has("state")) return;
  history.replaceState(null, "", location.origin + (attempt?.path ?? "/"));
  if (!attempt) return;
  try {
    if (!answer.has("code")) throw new Error("Your firm's provider did not sign you in.");
    const body = { redirect, secret: attempt.secret, code: answer.get("code"), state: answer.get("state") };
    const { credential } = await askAny<{ credential: string }>(client, "/v1/sign-in/finish", { body });
    localStorage.setItem("credential", (client.credential = credential));
    sessionStorage.removeItem("credential");
    sessionStorage.removeItem("sign-on");
  } catch (error) {
    // A silent attempt is expected to fail for someone who is not logged in, or has signed out.
    if (!attempt.silent) return (error as Error).message;
  }
}

/** Ends the credential at every site, and resolves to whether that is certain. Either way this computer forgets it. */
export async function endSignOn(client: Client): Promise<boolean> {
  const credential = sharedCredential();
  if (!credential) return true;
  client.credential = credential;
  const ended = await askAny(client, "/v1/sign-out", { method: "POST" }).then(() => true, isFinal);
  localStorage.removeItem("credential");
  return ended;
}
