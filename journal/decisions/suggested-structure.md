# Suggestions and comments on sheets

Status: stands.

## The problem

A suggestion held only words. So an agent could not propose a numbered clause: in a trial its body became a heading, or its heading had no number. A revert could not propose what had been there, and guessed it from the words.
A comment was two pins, and a pin on each of up to 2,000 characters. Deleting a commented clause and undoing that left the comment on "words that are gone".
Guarded replacements had 400 lines of their own guesses about cells and clauses, beside those of the server.

## What a suggestion keeps

| option | verdict |
| --- | --- |
| The request, planned again when it is accepted | No. A revert has no request, a copy names a version that expires, and a later build could plan another result than the reviewer read. |
| The edit, as it would be logged | No. Its offsets die with its base, which at Peak is after two minutes. |
| **The parts of its plan** (`sheet.Part`) | **Chosen.** Each has a range of the base, and offsets that count from there. That range is a guard, so all that decides words decides structure too, and the deciding site's protocol is unchanged. |

A part sets a look, a property or a place only where that is still as its author saw it. The laws' random histories now also do each plan again from its parts, all at once and group by group in a random order: 6,000 plans in a run.
That found one bug, in the order of two inserts that guard the same neighbour.

A plain suggestion keeps only words, as before, and so costs nothing more. One function, `Suggestion.Plan`, serves acceptance, export and the list.

## Guarded replacements

The plain rule is given the whole quotation, and `Plan.Along` then reaches the same sheet by the few patches of a comparison. So the comparison may be as naive as it likes.
`import --replace` compares in the client, and says so with `compared`.

At first the rule was given only the range from the first patch to the last. A comparison had kept a clause's full stop for the clause that was added after it, and the note went along. It now gets whole lines.

## One suggestion on top of another

Word lets one person delete words within another's tracked insertion, and lets each be decided first.

| option | verdict |
| --- | --- |
| Cut the insertion in three | No. One change would be three to decide. |
| Record the insertion again when the deletion is accepted | No. New pins forget which neighbours have been deleted, and the first pin's ID is what tells an acceptance from another's. |
| **Leave a pin that says so, and take the words out on reading** | **Chosen.** Accepting both gives one text in either order. |

When the insertion is accepted first, the same decision records the deletion again, on words that are now in the text. When it is rejected, that decision asks for the deletion's rejection, so each has a verdict of its own, which a retry can find.
The deciding site takes the two as one subject, so it never has decisions on both in flight. 3,000 random files, decided in random batches, agree with a model of Word.
A counter-proposal would be a top that also inserts. It needs one thing more: its words must keep their own author when the one beneath is accepted.

## Comments

A comment's characters have a key in their looks, so every slice brings it back. Three things differ from a link.

- **New words never inherit it.** The contract says that a comment whose words are gone is empty, and known-18 was exactly a comment that stayed on what another had typed within it. The rule is shown looks without those keys.
  Letting equal words keep it through a plain rewrite was considered. A space is an equal word too, and telling enough from too few would be a threshold.
- **No edit takes it from a character that stays.** Otherwise restoring a version from before a comment would empty it.
- **It reaches from its first character to its last.** Choosing the piece nearest to its pin would be tidier after half of it was moved, but would not give the whole range back after an undo.

### What one comment costs

Any value made a document count as structured, so each later edit was planned. Two registers now say that plain text has only comments, and then only an edit that deletes commented words is planned, for a revert's sake.
`BenchmarkAPlainEdit` admits and merges rewrites of 30 characters in 3 MB. Three runs on quiet cores:

| | µs an edit | allocations |
| --- | --- | --- |
| no comment | 6.0, 6.1, 7.7 | 4 |
| one comment | 7.7, 8.7, 10.3 | 14 |
| one comment, and every edit planned | 40.5, 44.5, 44.7 | 156 |

Only the site that takes an edit pays that. Searches and outlines treat such a document as plain too.

A key is copied into every distinct look that it covers, and each paragraph's end has its own. So 1,000 comments on all of a contract of 10,000 paragraphs would take some 200 MB, by arithmetic. Past 32 on one character, a comment [borrows the keys that are there](../bugs/0.2/known-18.md#what-is-left). Refusing it would break the contract.

## A suggestion comes back with its words

A suggestion's pins stay with the deleted characters, and an undo inserts new ones.

| option | verdict |
| --- | --- |
| Find its words again in what the undo inserts | No. An insertion guards two characters, and "the" may be there five times. A wrong guess applies a change to other words, silently. |
| Record it again in the undo | No. A rejection removes the old pins while the undo adds new ones, and two undos make two. |
| A stored key in the looks, as for a comment | Exact, but each suggestion would paint and each decision unpaint. Paints stay for the whole window, so a clause with thousands of rejected rewrites would be slow to read. Not built. |
| **Name its pins in the slice, and give each a stand-in when that is inserted** | **Chosen.** Nothing is stored until words come back, and the suggestion is still one record with one verdict. |

The names are keys that are laid over the looks only when a slice is taken, or a deletion is logged. So the page, a revert's trail and a restore pass them on as they do a comment's, and needed no new logic.
The price: in plain text with waiting suggestions, each deletion looks for their pins, and is planned if it has any. Once anyone has tried to accept one, `outdated` is a verdict that a client has been given, and it stays.
