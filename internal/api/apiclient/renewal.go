package apiclient

import (
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// RenewCertificate is like RefreshDirectory, and also renews the certificate. Later requests present the new one.
func (c *Client) RenewCertificate(ctx context.Context) (*pki.Credentials, error) {
	response, err := callWithFailover(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.RenewCertificateResponse, error) {
		return e.device.RenewCertificate(ctx, &apiv1.RenewCertificateRequest{MinIndex: c.Index()})
	})
	if err != nil {
		return nil, err
	}
	held := c.Credentials()
	renewed, err := held.WithIndexedRenewal(response.Chain, response.Directory.GetRoots(), response.Directory.GetIndex())
	if err != nil {
		return nil, apierror.New(apierror.Internal, "renewed certificate: %v", err)
	}
	renewed, err = c.saveCredentials(applyDirectory(renewed, response.Directory, c.Index()))
	hasNewRoot := renewed.ReadRootID() != held.ReadRootID()
	if err != nil && hasNewRoot {
		// Presenting this certificate would allow the retirement of the root that the file needs.
		return renewed, err
	}
	c.credentials.Store(renewed)
	c.hasRenewed.Store(true)
	for _, e := range c.pool.listEndpoints() {
		e.replaceConnection()
		e.isRenewalRequested.Store(false)
	}
	if hasNewRoot {
		c.PresentCertificate(ctx)
	}
	return renewed, err
}

// PresentCertificate shows the certificate to every responsive controller, which records it and says whether it is due for renewal.
func (c *Client) PresentCertificate(ctx context.Context) {
	_, _ = gatherResponses(ctx, c.pool, readPolicy, func(ctx context.Context, e *endpoint) (*healthReport, error) {
		report, err := e.requestHealth(ctx)
		return &report, err
	})
}

// IsRenewalDue reports whether a controller has asked for a renewal since the last, or the first
// certificate nears its end. The local clock is only a hint: controllers decide validity.
func (c *Client) IsRenewalDue() bool {
	_, notAfter, err := c.Credentials().ReadValidity()
	isRequested := slices.ContainsFunc(c.pool.listEndpoints(), func(e *endpoint) bool { return e.isRenewalRequested.Load() })
	return isRequested || !c.hasRenewed.Load() && err == nil && time.Until(notAfter) < pki.RenewalWindow
}

// ListUnrenewed returns the holders that have presented no certificate under the newest root to a reachable
// controller. It needs quorum, and asks every member, because each one vouches only for itself.
func (c *Client) ListUnrenewed(ctx context.Context) (*apiv1.ListUnrenewedResponse, error) {
	members, err := c.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Linearizable: true})
	if err != nil {
		return nil, err
	}
	endpoints := slices.Clone(c.pool.listEndpoints())
	for _, member := range members.Objects {
		if address := member.GetController().GetAddress(); !slices.ContainsFunc(endpoints, func(e *endpoint) bool { return e.address == address }) {
			endpoints = append(endpoints, c.addEndpoint(address))
		}
	}
	responses, err := gatherResponses(ctx, newPool(endpoints), completePolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListUnrenewedResponse, error) {
		return e.runtime.ListUnrenewed(ctx, &apiv1.ListUnrenewedRequest{MinIndex: members.Index})
	})
	if err != nil {
		return nil, err
	}
	merged := responses[0]
	for _, other := range responses[1:] {
		merged.Identities, merged.Routers = intersectSorted(merged.Identities, other.Identities), intersectSorted(merged.Routers, other.Routers)
		merged.Controllers = intersectSorted(merged.Controllers, other.Controllers)
		merged.ConnectedIdentities = mergeNames(merged.ConnectedIdentities, other.ConnectedIdentities)
	}
	merged.Identities = mergeNames(merged.Identities, merged.ConnectedIdentities)
	c.ObserveIndex(merged.Index)
	return merged, nil
}

// intersectSorted modifies names.
func intersectSorted(names, others []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		_, isFound := slices.BinarySearch(others, name)
		return !isFound
	})
}
