# Reverts on sheets

Status: stands.

## The problem

A revert sent bare words, and the plain rule had to guess their structure. Only 19 of 93 gave back the original document.
It also searched the history of each place for words that somebody had put back, which took too long after a large restore, and still proposed to undo things twice.

## What is done

An entry of the history's index ends with what its edit replaced. A revert gives the edits in turn to a `sheet.Trail`, plans the inverse, and makes a suggestion of each group of places that share an ID.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Where are an old base's characters now? | The indexer asks the text, for just the characters that the edit names, by bisection. | The whole difference from the base reads every leaf, for each edit of a Word document, and would be stored with it. |
| What has a restore taken back? | It logs its base and the version that it kept. The edits between those count as somebody else's, unless the restore is itself being reverted. | Searching for the words: a restore keeps whichever characters its comparison likes. |
| What has an accepted revert taken back? | It logs the author and the time. That holds only at its own places, since a person may accept some suggestions and not others. | A list of edits: one suggestion takes back parts of many. Treating the acceptance as the author's own edit: a colleague's later change within those words would then be doubled. |
| Words that somebody typed again? | They count if one patch wrote just those words there, or if all that others wrote at that place now reads so. | Looking to either side, as before. That was a guess, and five tested cases of it have gone. |
| An edit of an older format? | Its words go through the plain rule, in the same plan as the rest. | Two plans: each would take the other's changes for a colleague's. |

## What failed

- The trail first dropped old words whenever a colleague deleted the first part of what replaced them. The earlier model of a revert's words found that a clause deleted beside a replacement was then lost. The trail now keeps which stretches form one replacement.
- Six of 520 random histories on real Word files did not come back whole. In each, two edits of the one author were concurrent, and the trail took the second for a sign that somebody else had set the register. It now remembers all the values that own edits wrote. The same seeds then passed.

Two concurrent paints of one key by one author were taken back only if the later in the history's order was the one that won: see [K15](../bugs/0.3.1/K15.md).
