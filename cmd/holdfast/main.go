// Command holdfast runs and administers a Holdfast overlay network.
package main

import (
	"os"

	"github.com/wirrin-logistics/holdfast/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
