package apiclient

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const memberPollInterval = 2 * time.Second

// FollowMembers keeps the set of controllers that c uses equal to the cluster's, until
// ctx ends, and calls handleChange after each change. A command that outlives its first
// request runs it once, in a goroutine. It needs an admin or a role, and returns at once
// if Options.Controller is set.
func (c *Client) FollowMembers(ctx context.Context, handleChange func()) {
	c.pollMembers(ctx, func(_ *apiv1.ClusterStatus, isChanged bool) {
		if isChanged {
			handleChange()
		}
	})
}

// pollMembers calls handleStatus with each status that it has applied to the pool.
func (c *Client) pollMembers(ctx context.Context, handleStatus func(status *apiv1.ClusterStatus, isChanged bool)) {
	if c.isPinned {
		return
	}
	memberAddresses := map[string]bool{}
	for ctx.Err() == nil {
		if status, err := c.GetStatus(ctx); err == nil {
			handleStatus(status, c.applyMembers(status, memberAddresses))
		}
		select {
		case <-time.After(memberPollInterval):
		case <-ctx.Done():
		}
	}
}

// applyMembers adds the addresses in status to the pool and to memberAddresses. It removes
// an address only if status has quorum, because another view may be old, and only if the
// address is in memberAddresses, because another may be this machine's alias of a member.
func (c *Client) applyMembers(status *apiv1.ClusterStatus, memberAddresses map[string]bool) (changed bool) {
	previous := c.pool.listEndpoints()
	endpoints := slices.DeleteFunc(slices.Clone(previous), func(e *endpoint) bool {
		isMember := slices.ContainsFunc(status.Members, func(member *apiv1.MemberStatus) bool { return member.Address == e.address })
		return status.Quorum && memberAddresses[e.address] && !isMember
	})
	for _, member := range status.Members {
		memberAddresses[member.Address] = true
		if !slices.ContainsFunc(endpoints, func(e *endpoint) bool { return e.address == member.Address }) {
			endpoints = append(endpoints, c.addEndpoint(member.Address))
		}
	}
	if slices.Equal(endpoints, previous) {
		return false
	}
	c.pool.endpoints.Store(&endpoints)
	return true
}
