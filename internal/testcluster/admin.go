package testcluster

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/test/poll"
)

const (
	// WaitTimeout bounds waits for which the product promises no limit.
	WaitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// transientCodes are the results of an election or of a long wait in a queue, which a busy machine can cause at any time.
var transientCodes = []apierror.Code{apierror.NoQuorum, apierror.OutcomeUnknown, apierror.NotReady, apierror.StaleReplica, apierror.Overloaded}

// WaitUntil polls condition, and fails the test after WaitTimeout.
var WaitUntil = poll.Schedule{Timeout: WaitTimeout, Interval: pollInterval}.RequireCondition

// WaitUntil calls the function WaitUntil with the cluster's test.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.Helper()
	WaitUntil(c.TB, description, condition)
}

// RetryTransient repeats operation through elections, and fails the test on any other error.
func RetryTransient[Value any](t testing.TB, operation func(context.Context) (Value, error)) (value Value) {
	t.Helper()
	var err error
	WaitUntil(t, "the cluster has quorum", func() bool {
		value, err = operation(t.Context())
		return !slices.Contains(transientCodes, apierror.CodeOf(err))
	})
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// ApplyTransaction commits transaction as the admin.
func (c *Cluster) ApplyTransaction(transaction *apiv1.Transaction) *apiv1.ApplyResponse {
	c.Helper()
	request := &apiv1.ApplyRequest{RequestId: apiclient.NewRequestID(), Transaction: transaction}
	return RetryTransient(c, func(ctx context.Context) (*apiv1.ApplyResponse, error) { return c.Admin.Apply(ctx, request) })
}

// WaitForOnlineTerminator must precede the first dial, because NO_TERMINATOR is final for a service that never had a host.
func (c *Cluster) WaitForOnlineTerminator() {
	c.Helper()
	c.WaitUntil("the terminator is online", func() bool {
		response, _ := c.Admin.ListTerminators(c.Context(), &apiv1.ListRuntimeRequest{})
		return len(response.GetTerminators()) == 1 && response.Terminators[0].Online
	})
}

// PutObjects commits bodies in one transaction.
func (c *Cluster) PutObjects(bodies ...proto.Message) *apiv1.ApplyResponse {
	c.Helper()
	return c.ApplyTransaction(store.Put(bodies...))
}

// DeleteObject commits the deletion of one object.
func (c *Cluster) DeleteObject(kind apiv1.Kind, name string) {
	c.Helper()
	c.ApplyTransaction(&apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: kind, Name: name}}})
}

// BuildOpenNetwork puts the service "echo", and policies that let every identity dial, bind and use everything.
func BuildOpenNetwork() *apiv1.Transaction {
	all := &apiv1.Selector{All: true}
	return store.Put(
		&apiv1.Service{Name: "echo"},
		&apiv1.Policy{Name: "dial", Action: apiv1.Action_ACTION_DIAL, Identities: all, Services: all},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all},
		&apiv1.Policy{Name: "use", Action: apiv1.Action_ACTION_USE_ROUTER, Identities: all, Routers: all},
	)
}
