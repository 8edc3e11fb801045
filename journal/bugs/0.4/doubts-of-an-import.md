# An import counted a doubt, and listed nothing (counsel-1's objects and codes, outside-3)

Status: fixed.

**The law:** where the imported file has another wording than our people read, and no suggestion says so, an item on To check does.

## What an import counts

| counted in `kept` | listed? |
| --- | --- |
| a tracked change in an object | Yes: `tracked`, with both wordings. A clean export rejected it unseen. |
| an embedded or a linked document, text outside the paragraphs | Yes: `unread`. They read words that we do not, and the copy for signing drops them. |
| a control with another stored value, a partly hidden table | Yes: `unread`. Word shows other words than the text has. |
| a `LISTNUM` field | Counted, or listed as `uncounted`. |
| pictures, symbols, notes' objects, dates and other computed fields, phonetic guides | No. They stand in their place, and go out as they came. |
| tracked formatting, a tracked control, a hidden paragraph mark, a dropped space | No. The words are the same, and the page shows the formatting that goes out. |

We first meant to mark objects during the import. Reading the stored XML when the list is asked for is better: it covers documents that earlier releases imported, and a text box that comes in with an accepted insertion, and it needs no new format. A confirmation is a register of a kind that 0.3.1 has.
An item has its object's own ID. With an ID of its own, the page's undo of a removal would not have found the object.

**Left:** a change within an imported object cannot be accepted here. Confirming keeps the earlier wording for signing, and a turn sends the change back undecided. Making it a suggestion that replaces the object, as a reply does, would be the next step.
An `unread` item has no place, since `kept` has none.

On 29 real files (12 public ones, 10 from trials, and the 7 of those that the tests have), both before and after: no item, no refusal of a clean export or a turn, and no refusal or warning for the turn's file when it was saved again, with its mark or without. After the change the same held for the 11 public files that LibreOffice can open and save.

## A field's code

A tracked change of a code gave a suggestion with no words and no reason. It now quotes the whole code both ways, even if only one letter is tracked, in the body, in a note and in a reply.
Trying six ways of tracking one address found a worse fault. In a reply, a deleted code was joined to the inserted one that followed it. Accepting gave the address `https://a.example/"HYPERLINK`. The two codes are now kept apart (`story.Codes`).

It also counted as untracked there, since its words are not tracked. It now has the author of the tracked code, if that accounts for the new address.

## LISTNUM

Microsoft's help, and its users' accounts, say this much. The field counts with the list that it names, or else with the numbering around it. `\l` gives its level, and `\s` its number. In a numbered paragraph it is one level below that, and several in one sentence go on at that level. Word itself was not tried.
Those cases are counted, in the labels and in the reading of a reply. In any other (no level in an unnumbered paragraph, a bullet, an unknown name) the field is listed, and a reference behind it is listed when its target's number changes, and not rewritten.

Only listing every such field would have been less work, but the labels would have stayed too low, with a confirmation on top.
Fields are named at the import, so that no read goes through all objects. The name is not that of `AUTONUM`, which 0.3.1 would count in its own way. Our first version named them after the references' targets had been recorded, and so listed a right reference.
A field that an earlier release imported, or that came in a tracked insertion, has no name. It is listed and not counted, and once it is confirmed the references behind it follow our labels.

Tests: `doubts_test.go` and `list_fields_test.go` in `formats/docx`, `checkATrackedChangeInATextBox`, and `web/browser/replies.test.ts`.
