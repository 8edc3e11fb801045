package lab

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// startChild starts a process that dies with ours, and that the terminal's Ctrl-C does not reach.
func startChild(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	parentThread() <- func() { result <- cmd.Start() }
	return <-result
}

// parentThread never ends: Linux sends the death signal when the starting thread does.
var parentThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})
