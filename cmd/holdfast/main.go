// Command holdfast runs and administers a Holdfast overlay network.
package main

import (
	"cmp"
	"net"
	"os"

	"github.com/wirrin-logistics/holdfast/internal/cli"
	"github.com/wirrin-logistics/holdfast/internal/wire/netdial"
)

func main() {
	net.DefaultResolver = cmp.Or(netdial.Resolver, net.DefaultResolver)
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
