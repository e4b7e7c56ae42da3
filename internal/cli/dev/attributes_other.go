//go:build !linux

package dev

import "syscall"

// childAttributes returns nil: only Linux has a parent-death signal.
func childAttributes() *syscall.SysProcAttr { return nil }
