# page-8: unsent typing met a colleague's, and no conflict was listed

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Offline, or behind a key that was on its way, Ada retyped "30" as "60". Bob retyped it as "45". The contract said "6045 days", listed nothing, and exported clean.

**Cause.** The page carries waiting keys over others' edits, and sends them with the newer version as `base`. The cluster took it that she had seen his words.

**Fix.** `Meeting` (`web/src/sync/meeting.ts`) looks at every edit that the page takes in. If one touches a change that has not been sent, a **rival** goes ahead of the typing: an edit of the same place, on the version before.
It deletes what she deleted there, and carries her words, under the ID that her typing would have had.
New paragraphs, and words that go on from an edit on its way, cannot be put on the older version. They follow in the next edit, which is based on the rival and so is of her side. If such a rival deletes nothing it inserts one space, which her page never shows and that next edit deletes.

- No rival is needed where the other edit also touches the edit on its way. A catch-up does not say whether he had seen that, so there the acknowledgement's `overlap` decides.
- After a crash, an old draft can meet its own saved words. So the first rival of a draft goes under the ID that was reserved for the typing, and is refused if that was used.
- If the cluster no longer takes the older version as a base, the changes are set aside for her to place.

The Go and Python clients, the commands and MCP send every edit on the base that they were given. The TypeScript client's `Session` is the page's own.

**What was tried or weighed.** 

| option | verdict |
| --- | --- |
| Send the typing itself on the old base | Exact only if no edit is on its way. Otherwise its structure and its order depend on an edit that this base lacks. |
| A patch that does nothing, as the rival of an insertion | The merge skips it, and changing that needs a new format. |
| A field that names what was seen | A node of 0.3 would ignore it without a word during an upgrade. |
| Always the space, with her words behind it | Built first. A second tester dropped her line between the two edits, and the conflict offered the space as her wording. |
| A rival even where the edit on its way is one | The conflict then offers a third wording that nobody wrote. |
| One rival for each place, ever | The simulation found edits that had seen the rival and not the typing. Now those get another, behind the typing if need be. |

**Cost.** One more round trip where changes meet, and in those two cases a space that others may see for that long. No change of format or API.
If her change is partly in the edit on its way and she goes on deleting behind it, the conflict is listed, but its wording for her still has the characters that both of them deleted.

**Tests.** `web/browser/unsent.test.ts`. The simulation in `web/test` now demands a conflict wherever one person deletes a character that another, unseen, deletes or types beside.
