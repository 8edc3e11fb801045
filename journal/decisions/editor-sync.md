# The editor's sync core

Status: partly replaced: its comparing of texts, by [the cluster's own account](editor-identity.md).

This is the design of 0.1. Its comparing of texts, and its placing of drafts by likeness, lost words and [have been replaced](editor-identity.md).

## The problem

Typing must show at once, and nothing typed may be lost or doubled. The usual answer, `@codemirror/collab`, keeps a confirmed
version and pending steps, and relies on one authority that accepts a client's steps exactly as the client rebased them. We have no such thing:

- An edit names a base, and the *cluster* decides where it lands among concurrent inserts. The editor's guess can be wrong.
- An acknowledgement's version may include others' edits, so the editor does not know the text at that version.
- The stream carries an edit back by ID, except inside a catch-up or a reset. Versions are opaque, so there the editor cannot tell whether its edit is in.
- An edit with no answer must be sent again unchanged, perhaps by another page after a reload.

## What we chose

`web/src/sync` has no I/O. One edit is on its way at a time, and it is settled by its **echo** in the stream, not by its acknowledgement.
Unsaved changes are a short list of pieces over the shared text (`layer.ts`), so each character keeps its identity.

**A wrong guess moves the rival's text, not the person's.** Undoing the guess and applying the echo is the obvious way, but it deletes and re-inserts the person's
own characters. A backspace typed meanwhile then has nothing to delete, the next letters are parted from their word, and undo forgets the text. Moving the
rival's characters across gives the same text and none of that. (We argued this from examples, and did not build the obvious way.)

**When it cannot know, it stops listening.** A catch-up that arrives while an edit is on its way is not applied. The editor resends until it has an answer, reads a
text that includes that answer, and works out the difference itself. That costs one full read, and happens at most about once for each failover.

**A redo keeps its ID.** A 410 says that *this* request was not applied. A copy at a site that the editor gave up on may still commit. Under a new ID that would double
the text; under the same ID the cluster applies only one, and a 409 sends the editor back to the earlier wording. The simulation meets this 173 times in 1,500 runs.

**The difference goes by words.** By letters, the "ll" of a rival's "will" matches the "shall" that this person deleted, and is deleted with it. `@codemirror/merge` alone could not do
the job at this size: with a scan limit it gives up and replaces everything, which would put every unsaved keystroke at one end of the document. So unique lines divide the work first
(patience diff), and it compares the gaps, with each word spelled as one character. On the 3 MB legal text, on a busy shared machine:

| scattered rewrites | characters truly deleted | `@codemirror/merge` alone: deleted | lines, then words: deleted | time |
| --- | --- | --- | --- | --- |
| 100 | 3,131 | 2,987,991 | 3,085 | 0.10 s |
| 2,000 | 64,570 | 2,997,456 | 64,767 | 0.25 s |
| 20,000 | 641,260 | 2,999,912 | 654,427 | 2.1 s |

**A draft is written before each keystroke's handler returns.** That rules out IndexedDB, which is asynchronous, and the 3 MB base text. A draft is the pieces, the edit on its way, and 240 characters on each
side of each change: 662 bytes and 13 µs to encode for one keystroke. After a reload the text is read at the draft's version, which is exact. If that version is gone,
samples of the surrounding words vote for the place, and the person is told to check. Contracts repeat themselves, and an untouched copy of a clause would outvote the edited one, so the nearest fair likeness wins.

**Each tab is its own writer, and holds a Web Lock on its draft.** Whoever gets the lock next finishes the draft under the same IDs.

## How it is tested

`web/test/simulation.test.ts` runs three people against a model that is no kinder than the contract: concurrent inserts land in any order. No character is typed twice, so the text
itself shows a loss or a double. Requests and answers are lost, abandoned requests commit late, and there are catch-ups, resets, reloads and 410s.

- Seed 415 found a real fault. A draft stored between a 410 and the new read, then resumed on a usable version, waited for ever for a read that nobody had asked for.
- **The first version of the test was too weak.** It checked only the final text, and three of eight deliberate faults survived: applying catch-ups blindly, reading before the answer, and
  reading without the answer's version. The cluster's text stayed right and the editor healed itself, but the person would have seen their words doubled or gone meanwhile. The test now checks the view after every step too, and all eight fail within 8 seeds.
- **One fault no model found**, only reading the feed's code. Under load *every* stream opens with a catch-up. An editor that sent its next edit straight after a new read would be set adrift by that catch-up, read 3 MB again, and so on for as long
  as the person typed. Now a new edit waits until the stream has caught up. As a bonus, typing done offline is merged by the cluster's own difference, not ours.

The final form passed 20,000 seeds in each of its three modes. `web/browser` then tests the whole editor in Chromium against real nodes. There a version cannot be aged by 250,000 edits, so the long-absence test
answers 410 itself.

- **That test was wrong at first**, and failed 5 runs in 20. It blocked edits by the browser's request interception, which lets a request go when its page is left. The edit was applied, and the test then answered its retry
  with 410, which the contract forbids; the editor went round between that 410 and a true 409. Now the edits are held inside the page, and the test also asserts that none got out (3e674c7): 20 of 20.

## Limits

- Where the editor has to work out a difference itself and a rival rewrote the very characters that the person had deleted but not yet sent, the deletion may not take effect. The place is then shown as an overlap. Inserts are never dropped.
- A draft placed by likeness can land in the wrong copy of a repeated clause, if the document has shifted by more than half the distance between the copies.
- A draft is stored under the origin of the node that served the page. A service worker loads the page while that node is down, but browsers allow one only over TLS or on loopback.
- Without Web Locks (plain HTTP beyond loopback), a crashed tab's draft is taken up only after a day. That path has no test.
