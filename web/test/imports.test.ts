// Imports run one way. Between folders that holds for types too; within a folder, for what is left when the types are gone.

import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

interface Import {
  from: string;
  to: string;
  isType: boolean;
}

const source = join(import.meta.dirname, "../../src");
const statement = /(?:^(?:import|export) (type )?(?:[^;]*? from )?|\bimport\()"(\.[^"]*)"/gm;

function importsOf(file: string): Import[] {
  return [...readFileSync(join(source, file), "utf8").matchAll(statement)].map(([, type, path]) => {
    const target = join(dirname(file), path);
    const to = [`${target}.ts`, join(target, "index.ts")].find((name) => existsSync(join(source, name)));
    assert.ok(to, `${file} imports ${path}, which is no file`);
    return { from: file, to, isType: type !== undefined };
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

test("no folders import each other, even for a type", () => {
  assert.ok(imports.length > files.length, "the imports were not found");
  assert.deepEqual(circles(imports, dirname), []);
});

test("no files need each other to run", () => {
  const values = imports.filter(({ isType }) => !isType);
  assert.deepEqual(circles(values, String), []);
});
