package sdk

import "github.com/wirrin-logistics/holdfast/internal/sdkhook"

// These names keep the embedded types of package sdkhook out of the public API.
type (
	clientHook = sdkhook.ClientOptions
	listenHook = sdkhook.ListenOptions
	queueHook  = sdkhook.Queue
	streamHook = sdkhook.Stream
	viewHook   = sdkhook.ViewSignature
)
