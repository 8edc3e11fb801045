import { once } from "node:events";
import { createServer, request as forward } from "node:http";
import type { AddressInfo } from "node:net";

/** What a silent network swallows: everything, or only what comes back. */
export type Silence = "both ways" | "answers";

/** An HTTP proxy for one computer's traffic to every site. It can go silent, as a network does: nothing is refused, and nothing arrives. */
export async function startProxy() {
  let silence: Silence | undefined;
  const server = createServer((request, response) => {
    if (silence === "both ways") return;
    const upstream = forward(request.url!, { method: request.method, headers: request.headers, agent: false }, (answer) => {
      if (!silence) response.writeHead(answer.statusCode!, answer.headers).flushHeaders();
      answer.on("data", (data) => silence || response.write(data));
      answer.on("end", () => silence || response.end());
    });
    upstream.on("error", () => silence || response.destroy());
    response.on("close", () => upstream.destroy());
    request.pipe(upstream);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    goSilent(kind: Silence): void {
      silence = kind;
    },
    /** Resets the connections that have lost data, and lets new ones through. */
    restore(): void {
      server.closeAllConnections();
      silence = undefined;
    },
    stop(): void {
      server.closeAllConnections();
      server.close();
    },
  };
}
