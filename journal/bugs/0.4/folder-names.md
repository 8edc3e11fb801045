# Imported folders in other scripts shared one prefix

Status: fixed. Listed as N13.

## How it showed
`東京商事/契約書.docx` and `大阪物産/契約書.docx` both began `z.-.-`, so no wall could part two clients. `Müller` became `m-ller`, as would `Möller`, and `list müller` missed it.

## Options

| | |
| --- | --- |
| Transliterate | It needs tables for every script, which change, and still joins Müller with Muller. |
| Punycode | It can be decoded for a search, but is unreadable. A long name is cut by the limit of 128 bytes, and then neither decodes nor differs. |
| Number the folders that collide | A prefix would depend on what else was in that run. |
| **The letters without accents, and a hash** | Taken: `muller-u6cctcm3`. The hash has 40 bits, of the folder's name in NFC. The words are cut to 24 bytes, so that the hash survives. |

A name cannot spell such a folder, so the title does: "契約書 (東京商事)". That also tells two files of one name apart in the list. A search now folds case and normalizes both sides.

## ASCII folders with like names
The first fix left `A&B` and `a-b` with one prefix, and `Acme.Ltd` within that of `Acme`. So were long names that differ after the cut at 115 bytes. An independent check mended those.

| | |
| --- | --- |
| A hash for every folder with a capital or a space | It needs no state, but renames nearly every folder, and walls and scopes name them. |
| `acme-HASH.` for folders that collide | A wall that was raised on `z.acme.*` before the import would keep nobody out. |
| **`acme.HASH.` for folders that collide** | Taken. The name stays within the usual prefix, and within its parent's. |

Whether a folder collides depends on what else is in the run. Left at that, a folder would change its prefix when a neighbour came or went: its files would be imported again, and new ones would escape its wall.
So a run first lists the documents that have its prefix, and a folder that has some keeps what it has. A marked folder is known by its mark, and a plain one by the hash of any of its files.

What is left: a plain folder that gains a neighbour later still covers it, and a folder below more than 106 bytes has no room for a mark. The command says both.
A folder all of whose documents were erased looks new, so its files come again if its neighbours have changed meanwhile.

## Resuming
A run looks for the name that 0.3 gave before it makes a document, which costs one more read for a path that is not all ASCII. It cannot tell an erased document from none, so such a file comes again under its new name. The changelog says so.

## Tests
`cmd/quillmesh/import_names_test.go`. Its former names were checked against the code of 0.3.1. `import_prefixes_test.go` tries 2,000 random trees, and 2,000 series of broken runs.
