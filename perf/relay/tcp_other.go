//go:build !linux

package main

import "crypto/tls"

func useReno(*tls.Conn) {}
