//go:build !linux

package loop

func readCoreTimes() coreTimes { return coreTimes{} }
