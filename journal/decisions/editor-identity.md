# The editor deletes only what its user saw

Status: stands.

## The problem

A lawyer changes "30 days" to 14 while her network is silent. An agent writes 90 and gets its 200. The contract ends as "149 days".

Her first keystroke was on its way when the network went, so the stream's catch-up might or might not have held it. The editor of 0.1 then
[read the text again and compared the two](editor-sync.md). It took the agent's "0" for the old one, which she had deleted, and sent that deletion.
Comparing by words had only made this rarer. No comparison can be right, because a rival's letters may equal the old ones.

`web/browser/silence.test.ts` puts Chromium behind a proxy that swallows everything, or only the answers. At 834a5a7 its seven cases all fail:
five lose the agent's characters ("149 days", "EUR 80,0001500", "not ."), and in the other two the panel is missing or misquotes.

## What the editor has to learn

The cluster's difference between two versions is already exact about deletions. All that it lacks is which of the new characters are the client's own,
and the editor needs that because the person has gone on typing in them and deleting from them.

| option | verdict |
| --- | --- |
| Use the stream's catch-up as it is, and treat the own edit as anyone else's | A Backspace over a letter that was on its way has nothing to aim at, and the rest of a word is parted from its start |
| Replay the single edits by ID | A node keeps them for 5 s. A version is usable for 250,000 edits |
| Mark new characters by author | Two tabs of one person have one author |
| Put a token in each acknowledgement, for the watch to take | It changes the main job's path for a rare case, and a refused edit, of which a copy may yet be applied, has no acknowledgement |
| **The client sends its edit again, as a question** | Chosen |

Only the last was built; the others fell to the arguments given.

The text already keeps, for every insert above the horizon, the keyed hash of its request, which orders rival inserts. `POST /catch-up` works out that hash
from the request, and walks the text once. Nothing new is stored, and the replica only lends its secret to the reader.
The answer is three lists of patches: the others' changes, the own inserts, and those of them that have been deleted since. The editor takes the second as it takes an echo in the stream.

On the 3 MB contract, 30 s behind 50 of `quillmesh dev`'s agents (341 patches), on a busy machine, as the median of 21:

| | time | answer |
| --- | --- | --- |
| reading the text again, before any comparison | 18.9 ms | 3,007 kB |
| catch-up | 5.2 ms | 22 kB |

The editor asks whenever its stream has broken off while something was unsaved, even if the node could have replayed the edits. One catch-up sees each overlap whole,
which is what mends the panel that quoted "00,000" for 100,000.

## Where nobody can know

After a 410 the characters' identities are gone. 0.1 let the surrounding words vote for the place. Now the editor shows the newest text, changes nothing in it,
and lists the unsaved changes for the person to place. Likeness is left only in a Find button, which moves the selection. Even a pure insert is asked about:
"not" in the wrong copy of a clause is as bad as a lost word. Drafts from 0.1 are set aside too, since they may hold a guess. The text comparison and its library are gone.

## Seen, but not for long enough

A rewrite that arrives in a run of Backspaces lands before the cursor, and the next keys eat it: "EUR 150,000" became "EUR 150". The characters were on the screen, but nobody had read them.
So others' changes wait until 0.6 s after a key that only deletes. The same wait cures doubled text from an input method, which came from redrawing the text node that it was composing in.
The first test of that **passed at 834a5a7**, because it put the rival's edit at the very start of the paragraph. Of 27 variants, all 15 with the edit inside the text node doubled the text, and none of the other 12.

## The same mistake elsewhere

| where | found |
| --- | --- |
| `import --replace` | It compared the file with the newest text, and so deleted all that others had written since the export. It now needs `--base`. An insert too long for one edit finds its own end by a catch-up |
| `edit --at --delete` | Without `--base` it counted in a text that its user had never seen. It now needs one |
| `restore` | It compared each step with the newest text. It now stops if that is not what it has just written. No test forces that race |
| Go client, MCP | Nothing: every edit names its base, and a quotation is looked for at that base |
| undo | Nothing: 500 random histories in an alphabet of one letter, with an owner for each character. The history is dropped when the editor starts over |

## Why the simulation missed it

It never typed a character twice, so comparing texts was always right in it. It still gives each character a code point of its own, as its identity, and now checks that an edit deletes only what
its own author deleted. Each editor also has a twin that gets the same calls in an alphabet of four letters, and must give the same answers. (The quarter of the seeds with long texts have no twin, for time.)
With the twin, the editor of 834a5a7 fails at seed 1. The oracle also lost two excuses: a character may no longer show twice for a while, and an overlap no longer excuses a dropped deletion.

The new code passes 20,000 seeds in each of the three modes. Nine deliberate faults in `sync.ts` are all caught, eight within 34 seeds; asking about only the newest wording of a redone edit took 1,250.
The text's own model checks the three lists, character by character, in every random history.

## Limits

- The first key of a run could still hit a character that arrived an instant before it, until [clients-8](../bugs/0.2/clients-8.md).
- While an input method composes, the page shows no one else's changes and sends no second edit, however long that takes.
- An overlap that arrives on an unbroken stream is quoted without the keystrokes that were already saved.
- When an edit was on its way and its version is forgotten, it is set aside although it may have been applied. The panel says to look.
- Sign out deletes the drafts of that person at that address. Another open tab has its own credential, and stores its draft again at its next keystroke.
