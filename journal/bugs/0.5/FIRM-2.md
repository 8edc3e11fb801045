# FIRM-2: one person had several names

Status: fixed. Found by an independent check.

**How it showed.** A colleague who was mentioned by her signature was never told (FIRM-2). A document stayed in Needs me after she had answered (FIRM-6). `suggestions?author=ann` was empty if Ann had a real name (TC-6), and so was the retry of a revert after a change of real name. A pause of `Drafter` missed `drafter` (screens-12).

**Cause.** Each place compared names in its own way.

**Fix.** Mentions, Needs me, teams, shares, walls and the filters of suggestions and spend take the login out of a signature, and ignore case. Caps [have a fix of their own](screens-12.md). The index is made again.

**Test.** `TestALoginInAnyCaseAndASignatureAreOnePerson`.

**Cost.** Two logins that differ only in case now have the same teams and shares, as they had the same walls. Reports still list each spelling in a row of its own.
