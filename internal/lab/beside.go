package lab

import (
	"os/exec"
)

// FreeAddress returns one on loopback that no other lab will take before this one is closed.
// Like RunBeside, it is for setting up, and not for concurrent use.
func (c *Cluster) FreeAddress() (string, error) {
	claim, err := claimPorts()
	if err != nil {
		return "", err
	}
	c.holding = append(c.holding, claim)
	return claim.address(1), nil
}

// RunBeside starts another program, such as a proxy, and kills it when the cluster is closed.
func (c *Cluster) RunBeside(cmd *exec.Cmd) error {
	if err := startChild(cmd); err != nil {
		return err
	}
	c.holding = append(c.holding, companion{cmd})
	return nil
}

type companion struct{ *exec.Cmd }

func (c companion) Close() error {
	_ = c.Process.Kill() // It may have ended already.
	return c.Wait()
}
