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

ASCII paths keep their names, since walls and scopes name them. So `A&B` and `a-b` still share a prefix, which the manual says.

## Resuming
A run looks for the name that 0.3 gave before it makes a document, which costs one more read for a path that is not all ASCII. It cannot tell an erased document from none, so such a file comes again under its new name. The changelog says so.

## Tests
`cmd/quillmesh/import_names_test.go`. Its former names were checked against the code of 0.3.1.
