# debt-1: a payer's debt of time had no ceiling

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
By reading. 240 edits in flight that each took 10 s to merge would bar their author, in every document, for over two hours. Someone else can make them slow, by fragmenting the document.

## Cause
Every charge was added to the debt.

## Fix
No debt bars its payer for more than a minute after its last charge.

## Tests
`TestNoDebtOfTimeBarsItsPayerForOverAMinute`.

## Cost
A payer whose edits in flight cost over 17 s at once gets more than a quarter of a core.
