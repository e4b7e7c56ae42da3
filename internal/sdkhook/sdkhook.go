// Package sdkhook gives this module's commands the parts of package sdk that are not public API.
// Package sdk sets each variable when it is initialized. Their types are any because sdk imports this package.
package sdkhook

var (
	// ManualAckOption is an sdk.Option for a program that passes its streams on. A peer's Shutdown
	// then waits for AcknowledgeData, and fails if the connection is closed or reset without it.
	ManualAckOption any
	// AcknowledgeData is a func(*sdk.Conn). It declares that everything read has reached
	// its destination. Call it after io.EOF, or before Close. It does nothing while data is unread.
	AcknowledgeData any
	// IsViewSigned is a func(sdk.View) bool. It reports whether a controller's signature shows
	// that no router has altered the view.
	IsViewSigned any
	// ListViewControllers is a func(sdk.View) []string. It returns the controllers' addresses that the same signature covers.
	ListViewControllers any
	// WithTargetProtocol is a func(protocol string) sdk.ListenOption. It tells `holdfast explain` that a
	// listener with sdk.WithDatagrams serves only protocol, "tcp" or "udp", and rejects the other.
	WithTargetProtocol any
)
