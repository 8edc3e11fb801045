# The page's imports run one way

Status: stands.

**The problem.** Eleven pairs of folders in `web/src` imported each other, counting types. Nearly every folder reached `pages` for `h` and `tell`, and the sync core reached `view` for positions, so none could be read or tested without the rest. There were also five circles of files, each closed by a type.

**The decision.** No circle between folders or files, even through a type.

| folders | what moved |
| --- | --- |
| `pages` with `view`, `editor` and `structure` | `dom`, `frame`, `menu`, `words`, `word-files`, `erasing` and `Visit`, down to the new `ui` |
| `sync` with `client` and `structure` | the API's shapes, down to the new `api` |
| `sync` with `view` | `positions`, `flat-text` and `typing`, down to `sync`. None touches the browser |
| `view` with `structure` | the type `Clip`, down to `sync` |
| `editor` with `review` and `structure` | versions and their redline, up to `review`, and find, up to its own folder: they use both, and only higher folders use them |
| `structure` with `review` | `remark-form` and `clip`, down |
| `structure` with `print` | the page makes the printer, and hands it in |

Two circles of files ended when the shared piece moved down: `sync/fold.ts`, and undo's types to `history-pieces.ts`. In the other three a part named the class that owns it: `Review` and `Negotiation` the `Client`, `input.ts` the `TextView`, and `Clipboard` the `Structured`.
Each now declares what it needs of its owner. That repeats 33 members' types, which the compiler keeps true.

**The check** is `web/test/imports.test.ts`. It finds circles, and has no list of layers, so a new folder needs no entry. It reads import statements, which Prettier keeps in one form. esbuild's own graph would not do, since it drops the imports of types.
