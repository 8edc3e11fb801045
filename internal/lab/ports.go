package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// A node must find its ports free again after a restart, so they lie below the range that the
// kernel hands to outgoing connections, which on some machines begins at 16384, in blocks that
// labs claim from each other.
const (
	firstPort = 10000
	lastPort  = 16384
	blockSize = 4
)

// A claim owns a block of ports by listening on the first.
type claim struct {
	net.Listener
	first int
}

func claimPorts() (claim, error) {
	for range 1000 {
		first := firstPort + blockSize*rand.IntN((lastPort-firstPort)/blockSize)
		guard, err := net.Listen("tcp", loopback(first))
		if err != nil {
			continue
		}
		c := claim{guard, first}
		for i := 1; i < blockSize && err == nil; i++ {
			err = checkFree(c.address(i))
		}
		if err == nil {
			return c, nil
		}
		c.Close()
	}
	return claim{}, errors.New("no free ports on loopback")
}

// ClaimPorts keeps some ports from other labs until release is called, for a server that binds them only some seconds after its start.
func ClaimPorts(count int) (ports []int, release func(), err error) {
	var claims []claim
	release = func() {
		for _, c := range claims {
			c.Close()
		}
	}
	for len(ports) < count {
		c, err := claimPorts()
		if err != nil {
			release()
			return nil, nil, err
		}
		claims = append(claims, c)
		for i := 1; i < blockSize; i++ {
			ports = append(ports, c.first+i)
		}
	}
	return ports[:count], release, nil
}

func (c claim) address(i int) string { return loopback(c.first + i) }

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func checkFree(address string) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w: choose another port", err)
	}
	return l.Close()
}
