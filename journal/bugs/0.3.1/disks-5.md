# disks-5: 500 words with a usage of zeros cost nothing

Found by a reading of the design, and then shown on real nodes by a tester.

## How it showed
A provider gave an answer of 500 words with a usage of zeros, in seven forms. Each edit that named such a call cost 0.

## Cause
Three meters each judged a usage, and three callers each judged an error. None asked whether a count could be true.

## Fix
Meters only gather facts (`reading`), and `price` alone judges them. A usage counts if it has input, has output wherever the answer has words, and came after the last of those. Otherwise the outcome is unknown, and costs the hold.
A chat chunk that finishes every choice and has the usage is now final, with no `[DONE]`.

The first fix took any field of a chunk for output, so a closing chunk of metadata cost the hold (again-9). It missed zero output beside `function_call` or shown reasoning, and a count that fell to zero (again-10). `TestTheOrderOfAStreamsLastEventsChangesNoPrice` has those.

## Cost
Each event is parsed until the first words have come. A proxy that always gives zeros is charged whole holds.

## Tests
`TestEveryDialectPricesTheSameCallAlike` (400 seeded answers in three dialects) and `TestAUsageDoesNotCoverWordsThatFollowIt`.
Two older tests had usages with no input. They now have 4 tokens of it.
