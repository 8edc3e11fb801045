# screens-1 to 7: what was cancelled happened later, and what waited was not shown

Status: fixed. An independent check of 51d006aa found them in Chromium, with the browser offline or its site cut off.

**Cause.** Each action called the client by itself, which repeats a request until it is answered. No dialog stopped that or showed it.

**Fix.** One function sends them all: see [the decision](../../decisions/sending-changes.md), which has the cost.

| case | how it showed | now | test |
| --- | --- | --- | --- |
| 1, 3 | A cancelled Save lifted a restriction, and a closed Send recorded the turn. | Closing a dialog cancels its change. | `changes.test.ts`, and with a real cut `waiting.test.ts` |
| 2 | A refiling looked done, and was lost with the page. | It is listed, and leaving asks first. | `changes.test.ts` |
| 4 | Accept all stopped halfway, unsaid. | Those that were sent are followed to their answers, and counted. | `changes.test.ts` |
| 5 | A card that was drawn again looked undecided, and took a second decision. | It says what is waiting, and takes no other. Each late refusal has a line of its own. | `waiting.test.ts` |
| 6 | A named version had words that were typed later. | It names the version of the press. With typing that cannot be saved, it is refused. | `waiting.test.ts` |
| 7 | A dialog opened late and swallowed keys. | If keys were typed meanwhile, it waits for Continue. | `waiting.test.ts` |
