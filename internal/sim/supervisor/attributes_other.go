//go:build !linux

package supervisor

import "syscall"

// newChildAttributes keeps a terminal's interrupt from reaching a child first.
// A child exits when its input ends.
func newChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
