//go:build !unix

package eager

import (
	"errors"
	"syscall"
)

const canHurry = false

func writeNow(syscall.RawConn, []byte) (int, error) { return 0, errors.ErrUnsupported }
