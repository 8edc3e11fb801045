// Packs the TypeScript client for npm, and checks that the tarball installs, runs and has its types. Usage: node package-client.mjs VERSION FOLDER
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const name = "quillmesh-client";
const [version, folder] = process.argv.slice(2);
const web = fileURLToPath(new URL(".", import.meta.url));
const entry = join(web, "src/client/index.ts");
const tsc = join(web, "node_modules/.bin/tsc");
const language = { target: "ES2023", lib: ["ES2024", "DOM", "DOM.Iterable"], strict: true, types: [] };

const run = (cwd, program, ...args) => execFileSync(program, args, { cwd, stdio: ["ignore", "inherit", "inherit"] });
const writeJSON = (path, value) => writeFileSync(path, `${JSON.stringify(value, null, 2)}\n`);

function emitTypes(scratch, types) {
  const compilerOptions = { ...language, module: "Preserve", declaration: true, emitDeclarationOnly: true, rootDir: join(web, "src"), outDir: types };
  writeJSON(join(scratch, "tsconfig.json"), { compilerOptions, files: [entry] });
  run(scratch, tsc);
  // Node.js's way of finding modules needs each file's extension.
  for (const file of readdirSync(types, { recursive: true }).filter((file) => file.endsWith(".d.ts"))) {
    const path = join(types, file);
    writeFileSync(path, readFileSync(path, "utf8").replace(/(from |import\()"(\.[^"]+)"/g, '$1"$2.js"'));
  }
}

async function pack(scratch) {
  const root = join(scratch, "package");
  await build({ entryPoints: [entry], absWorkingDir: web, bundle: true, format: "esm", target: "es2023", outfile: join(root, "index.js") });
  emitTypes(scratch, join(root, "types"));
  writeJSON(join(root, "package.json"), {
    name,
    version,
    description: "A client of a Quillmesh cluster, for browsers and Node.js",
    type: "module",
    exports: { types: "./types/client/index.d.ts", default: "./index.js" },
    engines: { node: ">=20.3" },
  });
  run(root, "npm", "pack", "--silent", "--pack-destination", resolve(folder));
  return resolve(folder, `${name}-${version}.tgz`);
}

function tryOut(scratch, tarball) {
  const app = join(scratch, "app");
  mkdirSync(app);
  writeJSON(join(app, "package.json"), { private: true, type: "module" });
  writeJSON(join(app, "tsconfig.json"), { compilerOptions: { ...language, module: "NodeNext" }, files: ["app.ts"] });
  const program = [
    `import { Client } from "${name}";`,
    `const client = new Client({ urls: ["http://127.0.0.1:7401"] });`,
    `// @ts-expect-error Without its types, this would pass.`,
    `client.nonsense;`,
  ];
  writeFileSync(join(app, "app.ts"), program.join("\n"));
  run(app, "npm", "install", "--silent", "--offline", "--no-audit", "--no-fund", tarball);
  run(app, tsc);
  run(app, process.execPath, "app.js");
}

const scratch = mkdtempSync(join(tmpdir(), `${name}-`));
try {
  tryOut(scratch, await pack(scratch));
} finally {
  rmSync(scratch, { recursive: true });
}
