package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

// prepareServerProcess is for a command that serves traffic. By default Go ends a process whose log's reader has exited.
func prepareServerProcess() {
	resources.Reserve()
	// Unlike signal.Ignore, this does not pass to child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
}
