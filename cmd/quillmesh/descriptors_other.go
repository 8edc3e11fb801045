//go:build !linux

package main

func reserveDescriptors() {}
