// A real OpenID Connect provider, with a login page of our own that needs nothing from the internet.

import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
// @ts-expect-error The package has no types.
import Provider from "oidc-provider";

export type Claims = Record<string, unknown>;

const people: Record<string, Claims> = {
  asa: { name: "Åsa Berg", groups: ["staff", "property"] },
  rex: { name: "Rex Ng", groups: ["clerks"] },
  visitor: { name: "A Visitor", groups: ["canteen"] },
};

const encode = (part: object) => Buffer.from(JSON.stringify(part)).toString("base64url");
const newKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;

export async function startProvider(port: number, redirects: string[]) {
  const key = newKey();
  const provider = new Provider(`http://localhost:${port}`, {
    clients: [{ client_id: "quillmesh", client_secret: "hush", redirect_uris: redirects }],
    claims: { openid: ["sub"], profile: ["name", "groups"] },
    conformIdTokenClaims: false,
    pkce: { required: () => true },
    jwks: { keys: [{ ...key.export({ format: "jwk" }), kid: "one" }] },
    cookies: { keys: ["test"] },
    features: { devInteractions: { enabled: false } },
    ttl: { Interaction: 600, Session: 3600, Grant: 3600, AccessToken: 600, IdToken: 600 },
    findAccount: (_: unknown, sub: string) => ({ accountId: sub, claims: () => ({ sub, ...people[sub] }) }),
  });

  const control = {
    /** Changes each ID token on its way to a node. */
    tamper: undefined as ((token: string) => string) | undefined,
    lastToken: "",
    logins: 0,
    resign(token: string, changes: Claims, forged = false): string {
      const [header, claims] = token.split(".");
      const signed = `${header}.${encode({ ...JSON.parse(Buffer.from(claims, "base64url").toString()), ...changes })}`;
      return `${signed}.${sign("sha256", Buffer.from(signed), forged ? newKey() : key).toString("base64url")}`;
    },
    start: () => once(server.listen(port, "127.0.0.1"), "listening"),
    stop() {
      server.close();
      server.closeAllConnections();
    },
  };
  provider.use(async (context: { body?: { id_token?: string } }, next: () => Promise<void>) => {
    await next();
    const token = context.body?.id_token;
    if (!token) return;
    context.body!.id_token = control.tamper?.(token) ?? token;
    if (!control.tamper) control.lastToken = token;
  });

  async function logIn(request: IncomingMessage, response: ServerResponse): Promise<void> {
    if (request.method === "GET") {
      response
        .writeHead(200, { "Content-Type": "text/html" })
        .end(`<form method="post"><input name="login"><button>Log in</button></form>`);
      return;
    }
    const accountId = new URLSearchParams(await text(request)).get("login");
    const grant = new provider.Grant({ accountId, clientId: "quillmesh" });
    grant.addOIDCScope("openid profile");
    control.logins++;
    await provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
  }

  const serve = provider.callback();
  const server = createServer((request, response) => (request.url!.startsWith("/interaction/") ? logIn : serve)(request, response));
  await control.start();
  return control;
}
