// Command peers measures etcd and Consul with the load generator of holdfast-sim bench.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdServerArgument {
		runEtcdServer(os.Args[1:])
		return
	}
	root := &cobra.Command{Use: "peers", Short: "Measure etcd and Consul as holdfast-sim bench measures Holdfast", SilenceUsage: true}
	root.AddCommand(newEtcdLookupCommand(), newEtcdWriteCommand(), newConsulLookupCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
