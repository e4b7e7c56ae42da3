// Command holdfast-sim runs scenarios and benchmarks against the product's own
// controllers, routers and SDK.
package main

import (
	"os"

	"github.com/wirrin-logistics/holdfast/internal/sim/command"
	"github.com/wirrin-logistics/holdfast/internal/system/resources"
)

func main() {
	resources.Reserve()
	os.Exit(command.Execute(os.Args[1:], os.Stdout, os.Stderr))
}
