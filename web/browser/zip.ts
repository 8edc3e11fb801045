import { inflateRawSync } from "node:zlib";

/** One file of a zip archive, as text. */
export function unzip(archive: Buffer, name: string): string {
  // The last mention of a name is in the directory, whose record says where the file begins.
  return fileAt(archive, archive.lastIndexOf(name) - 46);
}

function fileAt(archive: Buffer, record: number): string {
  const header = archive.readUInt32LE(record + 42);
  const start = header + 30 + archive.readUInt16LE(header + 26) + archive.readUInt16LE(header + 28);
  const bytes = archive.subarray(start, start + archive.readUInt32LE(record + 20));
  return (archive.readUInt16LE(record + 10) === 0 ? bytes : inflateRawSync(bytes)).toString();
}

/** All the files of an archive that has only text. */
export function partsOf(archive: Buffer): Record<string, string> {
  const parts: Record<string, string> = {};
  let record = archive.readUInt32LE(archive.lastIndexOf("PK\x05\x06") + 16);
  for (; record >= 0; record = archive.indexOf("PK\x01\x02", record + 46))
    parts[archive.toString("utf8", record + 46, record + 46 + archive.readUInt16LE(record + 28))] = fileAt(archive, record);
  return parts;
}
