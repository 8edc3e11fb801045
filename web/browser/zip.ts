import { inflateRawSync } from "node:zlib";

/** One compressed file of a zip archive, as text. */
export function unzip(archive: Buffer, name: string): string {
  // The last mention of a name is in the directory, whose record says where the file begins.
  const record = archive.lastIndexOf(name) - 46;
  const header = archive.readUInt32LE(record + 42);
  const start = header + 30 + archive.readUInt16LE(header + 26) + archive.readUInt16LE(header + 28);
  return inflateRawSync(archive.subarray(start, start + archive.readUInt32LE(record + 20))).toString();
}
