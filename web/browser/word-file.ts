// Small Word files, written by hand.

import { crc32 } from "node:zlib";

const schemas = "http://schemas.openxmlformats.org";

/** `parts` has the content of each part's root, such as `document` and `footnotes`. */
export function wordFile(parts: Record<string, string>): Uint8Array<ArrayBuffer> {
  const names = Object.keys(parts);
  const typeOf = (name: string) =>
    `application/vnd.openxmlformats-officedocument.wordprocessingml.${name === "document" ? "document.main" : name}+xml`;
  const types = names.map((name) => `<Override PartName="/word/${name}.xml" ContentType="${typeOf(name)}"/>`);
  const link = (type: string, target: string) =>
    `<Relationship Id="${type}" Type="${schemas}/officeDocument/2006/relationships/${type}" Target="${target}"/>`;
  const links = (all: string[]) => `<Relationships xmlns="${schemas}/package/2006/relationships">${all.join("")}</Relationships>`;
  const root = (name: string) => `<w:${name} xmlns:w="${schemas}/wordprocessingml/2006/main">${parts[name]}</w:${name}>`;
  return zip({
    "[Content_Types].xml": `<Types xmlns="${schemas}/package/2006/content-types">${types.join("")}</Types>`,
    "_rels/.rels": links([link("officeDocument", "word/document.xml")]),
    "word/_rels/document.xml.rels": links(names.filter((name) => name !== "document").map((name) => link(name, `${name}.xml`))),
    ...Object.fromEntries(names.map((name) => [`word/${name}.xml`, root(name)])),
  });
}

const int32 = (n: number) => Buffer.from(Uint32Array.of(n).buffer);
const int16 = (n: number) => int32(n).subarray(0, 2);

/** Nothing is compressed. */
export function zip(files: Record<string, string | Uint8Array>): Uint8Array<ArrayBuffer> {
  let [entries, directory] = [Buffer.alloc(0), Buffer.alloc(0)];
  for (const [name, content] of Object.entries(files).map((pair) => pair.map((text) => Buffer.from(text)))) {
    const sizes = [crc32(content), content.length, content.length, name.length].map(int32);
    const header = Buffer.concat([int16(20), Buffer.alloc(8), ...sizes]);
    directory = Buffer.concat([directory, int32(0x02014b50), int16(20), header, Buffer.alloc(10), int32(entries.length), name]);
    entries = Buffer.concat([entries, int32(0x04034b50), header, name, content]);
  }
  const count = int16(Object.keys(files).length);
  return Buffer.concat([
    entries,
    directory,
    int32(0x06054b50),
    int32(0),
    count,
    count,
    int32(directory.length),
    int32(entries.length),
    int16(0),
  ]);
}
