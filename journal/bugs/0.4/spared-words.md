# Spared words took the place of the next clause

Status: fixed.

**How we knew.** An independent check: select from the start of clause 3.1 to the start of 3.2, let a colleague type in 3.1, and delete or cut. Their words stayed, but in front of the heading of 3.2, which lost its style and its number.

**Cause.** A deletion spares what others have put into the selection, letter by letter. The end of their paragraph was hers to delete, so their words were joined to the next one. A joined paragraph takes the mark of its first part.

**The law.** Spared words stay in their own paragraph, and no other paragraph changes in a way that it would not have without them. `keepingLines` keeps the line end behind them. It also keeps the first line end of the selection, if words would be left or typed before that.

| option | verdict |
| --- | --- |
| Give the joined paragraph the second mark | The next clause keeps its number, but begins with their words. |
| Refuse the deletion | She may delete what she saw. |
| Keep the heading of their clause too | She chose it. The clauses behind it are renumbered, as they would have been anyway. |
| **Keep their paragraph's end** | Chosen. |

- Words that are typed just in front of the selection are not in it, and we first missed them. They did the same harm, if the selection began at a line's start.
- A cut still puts that line end on the clipboard, so the clause is pasted whole. Its paragraph stays in the text, so the pasted one is a copy, with a new ID.
- Cells needed nothing: the end of a cell was already kept, unless its whole table went.

**Tests.** `web/browser/spared.test.ts`, in a real contract.
