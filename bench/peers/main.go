// Command peers measures etcd, Consul and other overlay networks beside Holdfast.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/bench/peers/overlay"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdServerArgument {
		runEtcdServer(os.Args[1:])
		return
	}
	root := &cobra.Command{Use: "peers", Short: "Measure other systems with the work that Holdfast is measured with", SilenceUsage: true}
	root.AddCommand(newEtcdLookupCommand(), newEtcdWriteCommand(), newConsulLookupCommand())
	root.AddCommand(overlay.NewCommands()...)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
