//go:build !linux

package lab

import "os/exec"

// startChild leaves the child in our process group, so that at least Ctrl-C ends both.
func startChild(cmd *exec.Cmd) error { return cmd.Start() }
