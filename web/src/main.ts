import { showAccess } from "./pages/access";
import { showCluster } from "./pages/cluster";
import { connect } from "./pages/connect";
import { showDocuments } from "./pages/documents";
import { showEditor } from "./pages/editor";
import { showMatters } from "./pages/matters";
import { guardPresses } from "./pages/presses";
import { showSpend } from "./pages/spend";
import { guardChanges } from "./ui/changes";
import { h, trusted } from "./ui/dom";
import { showPage, tellOnArrival } from "./ui/frame";
import { acceptWordFiles } from "./ui/word-files";

async function start(): Promise<void> {
  guardPresses();
  guardChanges();
  const visit = await connect();
  acceptWordFiles(visit);
  const doc = location.pathname.match(/^\/d\/(.+)/)?.[1];
  if (doc) await showEditor(visit, doc);
  else if (location.pathname === "/cluster") showCluster(visit);
  else if (location.pathname === "/access") showAccess(visit);
  else if (location.pathname === "/matters") await showMatters(visit);
  else if (location.pathname === "/spend") await showSpend(visit);
  else await showDocuments(visit);
  tellOnArrival();
}

function keepForOffline(): void {
  const scriptURL = trusted("offline", "createScriptURL", () => "/offline.js");
  // Browsers offer service workers only over TLS or on loopback. Without one, everything else still works.
  navigator.serviceWorker?.register(scriptURL("")).catch(() => {});
}

start().then(keepForOffline, (error) =>
  showPage("Quillmesh", h("h1", {}, "This page cannot be shown"), h("p", { class: "lede" }, error.message)),
);
