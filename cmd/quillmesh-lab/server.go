package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const serverUsage = "the `program` that the nodes run (default: the quillmesh beside this one)"

// findServer fills in the program that a local cluster's nodes run, unless a flag has named it.
func findServer(program *string) error {
	if *program != "" {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if *program, err = exec.LookPath(filepath.Join(filepath.Dir(self), "quillmesh")); err != nil {
		return fmt.Errorf("%w\nBuild both programs with \"make build\", or name the server with --binary", err)
	}
	return nil
}
