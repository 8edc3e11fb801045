//go:build !linux

package alarm

import "time"

func sleep(d time.Duration) { time.Sleep(d) }

const canDoze = false

func doze(time.Duration) {}

func cpuTime() time.Duration { return 0 }
