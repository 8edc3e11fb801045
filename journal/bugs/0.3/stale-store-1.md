# stale-store-1: a bound control's old words went out by way of the firm's copy

## Cause
The default export leaves out a store of custom XML that has lost a binding. The firm's copy kept the store and lost the binding, so an import of that copy saw nothing missing.

## Fix
The firm's copy empties each value that no control shows any more. If it cannot follow the binding's path, it leaves the store out. Bindings within notes now count too.

Leaving the store out always would lose its other values. A mark in it would leak as soon as another program dropped the mark.

## Test
`TestTheOldWordsOfABoundControlDoNotGoOutByWayOfTheFirmsCopy`.
