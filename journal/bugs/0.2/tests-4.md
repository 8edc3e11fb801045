# tests-4: the bench's tests could run out of file descriptors

Found by a run of CI.

## How it showed
Two scenarios of `TestScenariosPlayToTheEnd` failed with "too many open files". A run that passed had 17,955 open at its peak, of the 20,000 allowed.

## Cause
Most were the kernel timers of `internal/alarm`, which kept the idle ones in a `sync.Pool`. What a pool drops stays open until it is collected, and under the race detector it drops a quarter of what it is given.
A node's links use the same timers, so a node could keep more than it needed too.

## Fix
At most 256 idle timers are kept, and any other is closed at once. No test's limit or workload changed. The same run now peaks at under 6,800.

## Test
`TestSleepersLeaveFewDescriptorsOpen`. Without the fix it leaves about 1,000.

## Cost
Sleepers share one channel, and beyond 256 at once some open a timer anew.
