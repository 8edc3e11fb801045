// Imports run one way. That holds between files and between folders, and for types too.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

interface Import {
  from: string;
  to: string;
}

const source = join(import.meta.dirname, "../../src");
const statement = /(?:^(?:import|export) (?:[^;]*? from )?|\bimport\()"(\.[^"]*)"/gm;

function importsOf(file: string): Import[] {
  return [...readFileSync(join(source, file), "utf8").matchAll(statement)].map(([, path]) => {
    const target = join(dirname(file), path);
    const to = [`${target}.ts`, join(target, "index.ts")].find((name) => existsSync(join(source, name)));
    assert.ok(to, `${file} imports ${path}, which is no file`);
    return { from: file, to };
  });
}

/** The imports that close a circle, where `partOf` says which part a file belongs to. */
function circles(imports: Import[], partOf: (file: string) => string): string[] {
  const crossing = imports.filter(({ from, to }) => partOf(from) !== partOf(to));
  const found: string[] = [];
  const done = new Set<string>();
  const visit = (part: string, path: Import[]) => {
    const start = path.findIndex(({ from }) => partOf(from) === part);
    if (start >= 0) {
      const steps = path.slice(start).map(({ from, to }) => `${from} imports ${to}`);
      found.push(steps.join(", "));
    } else if (!done.has(part)) {
      for (const next of crossing) if (partOf(next.from) === part) visit(partOf(next.to), [...path, next]);
      done.add(part);
    }
  };
  for (const { from } of crossing) visit(partOf(from), []);
  return found;
}

const files = readdirSync(source, { recursive: true, encoding: "utf8" }).filter((file) => file.endsWith(".ts"));
const imports = files.flatMap(importsOf);

test("no folders import each other", () => {
  assert.ok(imports.length > files.length, "the imports were not found");
  assert.deepEqual(circles(imports, dirname), []);
});

test("no files import each other", () => {
  assert.deepEqual(circles(imports, String), []);
});
