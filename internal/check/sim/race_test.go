//go:build race

package sim

// A seed runs in one goroutine, and the detector makes it ten times slower. So make test runs more without it.
const defaultSeeds = 40
