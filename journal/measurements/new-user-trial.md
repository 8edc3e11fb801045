# A new user's trial

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

Before release 0.2, someone who had not seen the code made a fresh clone, and followed the README's tour and the three guides word for word.
The lawyer's guide was followed in Chromium, at 1,360 and 390 pixels, with five Word files made by other people. One download, with a suggestion and a comment in it, was opened in LibreOffice.
The agent's guide was followed with `curl`, the packed TypeScript client and MCP. The operator's was followed with both kinds of backup, encrypted.

Every command of the tour and the guides ran. The stumbles were in what they led to, and in what they left unsaid.

## What each backup keeps

A secure cluster was given a Word contract with a title, a suggestion, a comment, a named version, a budget, a wall, a share and a legal hold. It was backed up both ways, and each backup was restored.

| | the full backup | the zip |
| --- | --- | --- |
| text and named version | same | same |
| formatting and clause numbers (the body of a `.docx` export) | same, byte for byte | gone |
| title, suggestion, comment | same | gone |
| history | same | only the restore's own edits |
| budget, tokens spent, wall, share, legal hold, audit record | same | gone |

The documents said that a zip keeps "texts", and listed some of what it lacks. They did not mention formatting, titles, suggestions, comments or budgets.
Clause numbers are computed and are not in the text, so a contract that came back from a zip had none, and its references pointed at nothing. An operator would have learnt that after a disaster.
The documents now say so, and `quillmesh backup` prints it each time. The zip itself is unchanged. Putting a `.docx` of each document in it would be the better cure.

## Mended

| stumble | mend |
| --- | --- |
| A contract with an unsettled conflict was downloaded without a word, with "three percent (3%)two percent (2%)" in it. Only the guide warned of that. | The page asks first, and `export` to a `.docx` warns. |
| The lawyer whom the operator's guide creates could not take the first step of the lawyer's guide. Her credential covered one name, and a Word file makes a new one. | The guide gives her all documents, both guides explain the rule, and the refusal says what to do. |
| The first `status` of a new cluster said that a node "may hold acknowledged edits", and offered `override --yes`. It also named a flag, `--peer`, that the guide never uses. | A node that knows of no shard that has ever opened gives no such advice. |
| The outline listed a table of contents, and then the same headings again. | A line with a typed clause number that ends in a tab and a number is no heading, in the page and in the API. Word's `toc` styles would have been more exact, but the page finds typed numbers from the text alone. |
| In the tour, `history` printed the whole imported contract on one line. | Long passages are shortened, except with `--json`. |
| The tour's suggestion "appears in the page", but below the first screen. The tour also invited your own file, and then quoted another. | It says to press Next, and to try your own file afterwards. |
| The Go client, the command line and MCP knew no titles, so nobody could find a contract by the name that its lawyer uses. | `Find`, `Describe` and `SetTitle`; `quillmesh title` and `list WORDS`; titles and `q` in `list_documents`. |
| The TypeScript example failed with `ambiguous` on `dev`'s contract. | It makes a document of its own, and runs as printed. |
| Versions opened below a long History, out of sight. History ran off the right edge. | The panel that was opened last is on top, and panels keep to their width. |
| At 390 pixels, Notes took a row of the bar by itself. The list showed a title twice when it equalled the name. | Both are gone. |
| `status` had a column `ROSTER`, and the guide did not say what a healthy answer looks like. | It is `MEMBERS`, and the guide explains the answer. |
| `revoke` answered the guide's own step with "Recorded, but check the spelling". `export` to a `.docx` said nothing. | Each says what it did. |
| The guide saved credentials that every user could read, and never rehearsed a restore. `age-keygen -pq` needs a newer age than Debian 12's. | It sets a umask and restores a full backup, and the reference says how to build age. |
| The agent's guide had a table of status codes that its commands did not print. It did not explain a reservation, or say that an outdated rewrite is charged, or how `quillmesh` gets on the `PATH`. | It does. |
| The trial tried to make a conflict with two writers of one credential, and got mixed words with no conflict listed. That is the rule, since they are one author. | The agent's guide says to give each agent its own credential. |
| The lawyer's guide did not say what a site is, why you are "Guest 692", or that the other side can read the comments in a download. | It does. |

## Left alone

- A table of contents is drawn with ragged page numbers, because the page has no tab stops. The download is right.
- A download is named after the document's address, and not its title.
- Without security, an import's author is "import" and not the person, and `accept` on the command line records nobody.
- In a clause's history, the import's card shows the start of the document, and not that clause.
- The reason on an undoing suggestion has a machine's timestamp.
- The labels of the Spend chart are too small to read at 390 pixels.
- `quillmesh conflicts` says how to settle one even when there is none. Scripts read the version from that line.

## Not tried

systemd, encrypted disks, single sign-on, the alert rules, real model providers, and Word itself. Go, Node.js, Chromium and LibreOffice were already installed.
