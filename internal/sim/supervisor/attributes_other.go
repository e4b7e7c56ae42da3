//go:build !linux

package supervisor

import (
	"errors"
	"os/exec"
	"syscall"
)

// newChildAttributes keeps a terminal's interrupt from reaching a child first.
// A child exits when its input ends.
func newChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func listProcessors() ([]int, error) { return nil, errors.New("--pin needs Linux") }

func startOnProcessors(command *exec.Cmd, _ []int) error { return command.Start() }
