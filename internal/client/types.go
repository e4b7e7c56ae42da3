package client

import (
	"github.com/wirrin-logistics/holdfast/internal/client/binder"
	"github.com/wirrin-logistics/holdfast/internal/client/dialer"
	"github.com/wirrin-logistics/holdfast/internal/client/failure"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/client/routerselect"
)

// These are the types of the parts that the methods of Machine name, so that its shell imports no part.
type (
	// Attachment is one connection to a router.
	Attachment = routerselect.Attachment
	// Cancel ends an operation.
	Cancel = reconcile.Cancel
	// Channel carries one dialed stream.
	Channel = dialer.Channel
	// DialRequest describes a new stream.
	DialRequest = dialer.DialRequest
	// Listener keeps a service bound.
	Listener = binder.Listener
	// ListenOptions describes a listener.
	ListenOptions = binder.ListenOptions
)

// ErrClosed ends every operation and stream of a closed Machine.
var ErrClosed = failure.ErrClosed
