package tunnel

import "github.com/wirrin-logistics/holdfast/internal/relay"

// Pipe and Abort serve the router's hosting of version 1 streams.
var (
	Pipe  = relay.Pipe
	Abort = relay.Abort
)
