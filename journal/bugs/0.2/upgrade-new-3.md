# upgrade-new-3: after the upgrade from 0.1, a budget forgot that day's spend

**Fixed.** Found by a tester of the operator's tools.

## How it showed

An agent spent 900 tokens in a document on 0.1. After the upgrade, a cap of 1,000 showed `used` 0, and let it spend 900 more.
Its hold had no holder, so it did not see it among its own, and revoking its name did not free it.

## Cause

Version 0.1 had no budgets and no holders. The converter left both empty, and did not mark them as unknown.

## Fix

A converted charge or hold names its document, and the agent that its ID begins with. The checkpoint's part is counted from the ledger and the open holds.
A day on which that does not add up to the pool's own figures is marked as unknown, so a cap refuses on it, and `GET .../budget` is 503 instead of a false `used`.

Sites have different parts of the log in their checkpoints, and a checkpoint keeps no trace of a hold that one site made and another released.
So a converted op that closes a hold takes its tokens off the draws of the site that made it. Every site then comes to the same rooms.

## Tests

`TestBudgetsAndHoldersCountWhatVersion01Spent` and `TestDrawsOfVersion01AreTheSameFromAnyCheckpoint`.
A tester found that both passed though a hold in the log had no holder or spender. `TestAHoldInTheLogAndItsEndNameWhoseItIs` covers those.

## Cost

A flag in converted ops, and 16 bytes in each converted row of the ledger.
Version 0.1 did not record a hold's credential, so revoking one by its ID leaves its old holds until they expire, within ten minutes.
Without security, a converted charge counts against its ID's writer, even if the edit named another author.

## What the fix brought in
See [upgrade-new-3-holder](upgrade-new-3-holder.md).
