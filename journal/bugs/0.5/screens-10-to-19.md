# screens-10 to 19: settings that undid a colleague's, and lists that were old or short

Status: fixed, but for what the last column says. An independent check of 51d006aa found them in Chromium. The tests are in `web/browser/waiting.test.ts` (10 to 13, and 19) and `lists.test.ts`.

| case | how it showed, and why | fix | what is left |
| --- | --- | --- | --- |
| 10 | A new cap undid a colleague's pause, since it named no version. | It replaces only the limit that was shown. The list is read every 5 s. | |
| 11 | After a refusal, a matter could not be saved until all was retyped. After a race, both dialogs closed as saved. | The form comes back with the person's changes on top of the present settings. | The test stages only the refusal. Of two racers, the first may be answered before the race is known. |
| 12 | A pause of "Drafter" missed `drafter`. Resume forgot the cap. | A typed name means the listed agent that differs only in case. The browser keeps the cap. | An agent that is not listed needs its exact name. In another browser, Resume asks for the cap. |
| 13 | A paused agent went on commenting. | The page says what a pause stops, and where to revoke the credential. | |
| 15 | The outline ignored `next`. | One reader follows the pages of the outline and of the structure. | |
| 16 | Find read the notes only when it opened. | It reads them again after a change of structure, and before Replace in one. | |
| 17 | A refused search left the earlier list. | The list is emptied. | |
| 18 | What came to a hidden tab counted as seen. | The place stops there, and coming back is a new visit. | One's own edit can still count as a change. |
| 19 | The first page and Matters never said that they were stale. Spend did not load while its site was down. | They ask every 5 s, and are read again after the heal. The service worker serves Spend. | Spend has no such line, and its loading has no test. |

**Cost.** An open first page or Matters makes one more small request every 5 s, and Spend two.
