//go:build !linux

package api

import (
	"net"
	"time"
)

func silence(net.Conn) time.Duration { return 0 }
