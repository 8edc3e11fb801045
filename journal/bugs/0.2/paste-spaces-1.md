# paste-spaces-1: pasted words lost the spaces at their ends

Found by a tester of the clients and connectors.

## How it showed
"the Buyer " was copied in one document and pasted before "Seller" in another, which gave "the BuyerSeller". Words from other programs lost a leading space too.

## Cause
The reader of the clipboard's HTML drops the spaces at the ends of a paragraph, and did so for a few words as well.

## Fix
If the clipboard's plain text has the same words, and they are one line, they get its spaces, at an end where they have none.
The first fix lacked that last condition, so a no-break space got an ordinary one beside it. A tester of the fix found that.

## Test
"pasted words keep the spaces at their ends", in both browsers.

## Cost
None.
