//go:build !linux

package cli

func ReserveDescriptors() {}
