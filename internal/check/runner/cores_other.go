//go:build !linux

package main

import "runtime"

// Only Linux pins a process to cores. Elsewhere the queue just counts them.

func usableCores() ([]int, error) { return make([]int, runtime.GOMAXPROCS(0)), nil }

func pinned(_ []int, command []string) []string { return command }
