package apiclient

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxReferenceCount = 1000
	// nameRetryInterval is how long a nameResolver remembers that no controller knows an object.
	nameRetryInterval = 5 * time.Second
)

type objectReference struct {
	kind         apiv1.Kind
	id, nameHash uint32
}

// unresolvedField is a field with the value #ID.
type unresolvedField struct {
	objectReference
	name *string
}

// nameResolver replaces each #ID, which a controller shows for an object that it does not know, with the
// name that another controller knows. It is not safe for concurrent use.
type nameResolver struct {
	pool    *pool
	names   map[objectReference]string
	askedAt map[objectReference]time.Time
}

func (c *Client) newNameResolver() *nameResolver {
	return &nameResolver{pool: c.pool, names: map[objectReference]string{}, askedAt: map[objectReference]time.Time{}}
}

func appendUnresolved(fields []unresolvedField, name *string, kind apiv1.Kind, nameHash uint32) []unresolvedField {
	if digits, isUnresolved := strings.CutPrefix(*name, "#"); isUnresolved {
		if id, err := strconv.ParseUint(digits, 10, 32); err == nil {
			return append(fields, unresolvedField{objectReference{kind, uint32(id), nameHash}, name})
		}
	}
	return fields
}

func (r *nameResolver) resolveCircuits(ctx context.Context, circuits []*apiv1.CircuitStatus) {
	var fields []unresolvedField
	for _, circuit := range circuits {
		fields = appendUnresolved(fields, &circuit.Identity, apiv1.Kind_KIND_IDENTITY, 0)
		fields = appendUnresolved(fields, &circuit.Host, apiv1.Kind_KIND_IDENTITY, 0)
		fields = appendUnresolved(fields, &circuit.Service, apiv1.Kind_KIND_SERVICE, 0)
		for index := range circuit.Path {
			fields = appendUnresolved(fields, &circuit.Path[index], apiv1.Kind_KIND_ROUTER, 0)
		}
	}
	r.resolveFields(ctx, fields)
}

// resolveEvents skips a field with no name hash, because a stored event may be of a history that a recovery has discarded.
func (r *nameResolver) resolveEvents(ctx context.Context, events []*apiv1.AuditEvent) {
	var fields []unresolvedField
	for _, event := range events {
		fields = appendUnresolved(fields, &event.Identity, apiv1.Kind_KIND_IDENTITY, event.IdentityNameHash)
		fields = appendUnresolved(fields, &event.Service, apiv1.Kind_KIND_SERVICE, event.ServiceNameHash)
		fields = appendUnresolved(fields, &event.Host, apiv1.Kind_KIND_IDENTITY, event.HostNameHash)
		fields = appendUnresolved(fields, &event.Host, apiv1.Kind_KIND_ROUTER, event.HostNameHash)
	}
	r.resolveFields(ctx, slices.DeleteFunc(fields, func(field unresolvedField) bool { return field.nameHash == 0 }))
	clearHash := func(name string, nameHash *uint32) {
		if !strings.HasPrefix(name, "#") {
			*nameHash = 0
		}
	}
	for _, event := range events {
		clearHash(event.Identity, &event.IdentityNameHash)
		clearHash(event.Service, &event.ServiceNameHash)
		clearHash(event.Host, &event.HostNameHash)
	}
}

// resolveFields leaves a field unchanged if no reachable controller knows its object.
func (r *nameResolver) resolveFields(ctx context.Context, fields []unresolvedField) {
	var missing []objectReference
	for _, field := range fields {
		if r.names[field.objectReference] == "" && time.Since(r.askedAt[field.objectReference]) > nameRetryInterval {
			r.askedAt[field.objectReference] = time.Now()
			missing = append(missing, field.objectReference)
		}
	}
	for references := range slices.Chunk(missing, maxReferenceCount) {
		r.fetchNames(ctx, references)
	}
	for _, field := range fields {
		if name := r.names[field.objectReference]; name != "" {
			*field.name = name
		}
	}
}

func (r *nameResolver) fetchNames(ctx context.Context, references []objectReference) {
	request := &apiv1.ListNamesRequest{}
	for _, reference := range references {
		request.References = append(request.References, &apiv1.ObjectReference{Kind: reference.kind, Id: reference.id, NameHash: reference.nameHash})
	}
	responses, _ := gatherOutcomes(ctx, r.pool, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ListNamesResponse, error) {
		return e.runtime.ListNames(ctx, request)
	})
	for _, response := range responses {
		for index, name := range response.Names[:min(len(response.Names), len(references))] {
			if name != "" {
				r.names[references[index]] = name
			}
		}
	}
}
