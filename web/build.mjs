// Builds src into dist, which the Go package embeds.
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

const common = { bundle: true, minify: true, target: "es2023", legalComments: "none", metafile: true };
const generated = "Generated from web/src by `make web`. DO NOT EDIT. Licences: /assets/licences.txt";
const banner = { js: `// ${generated}`, css: `/* ${generated} */` };

rmSync("dist", { recursive: true, force: true });
const { metafile } = await build({
  ...common,
  banner,
  entryPoints: ["src/main.ts", "src/styles/main.css", "src/icon.svg"],
  format: "esm",
  outdir: "dist/assets",
  entryNames: "[name]-[hash]",
  loader: { ".woff2": "file", ".svg": "copy" },
});
const assets = Object.keys(metafile.outputs).map((path) => path.replace("dist", ""));
await build({ ...common, banner, entryPoints: ["src/offline.ts"], outdir: "dist", define: { ASSETS: JSON.stringify(assets) } });

const page = readFileSync("src/index.html", "utf8");
writeFileSync(
  "dist/index.html",
  page.replace(/\/assets\/([\w-]+)\.(\w+)/g, (_, name, type) => assets.find((a) => a.startsWith(`/assets/${name}-`) && a.endsWith(type))),
);

const packages = new Set(Object.keys(metafile.inputs).flatMap((path) => path.match(/^node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
const licences = [...packages]
  .sort()
  .map((path) => `== ${path.replace("node_modules/", "")}\n\n${readFileSync(`${path}/LICENSE`, "utf8")}`);
writeFileSync("dist/assets/licences.txt", licences.join("\n"));

// TestBundleIsCurrent repeats this sum, and needs no Node.js to do it.
const sources = readdirSync("src", { recursive: true }).map((path) => `src/${path}`);
const sum = createHash("sha256");
for (const path of ["build.mjs", "package-lock.json", ...sources].filter((path) => statSync(path).isFile()).sort()) {
  sum.update(`${path}\n`).update(readFileSync(path));
}
writeFileSync("dist/sources.txt", `${sum.digest("hex")}\n`);
