package session

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// ServiceList is what the identity may dial at one log index. It is immutable. Only a complete one leaves this package.
type ServiceList struct {
	Index uint64
	// Services is sorted by name.
	Services []*wirev1.ServiceEntry
	// Statement is that of the last reply. It is nil unless controllers have signed every reply that the list was built from.
	Statement *wirev1.ViewStatement

	// A list from pages has a position, and one from a controller of v0.4.1 a digest.
	position *wirev1.ViewPosition
	digest   []byte
	// signers maps each key that has signed one of those replies to the index of the last.
	signers map[token.KeyID]uint64
}

// noServices is the list of a device that has had no answer.
var noServices = &ServiceList{position: &wirev1.ViewPosition{}}

func (l *ServiceList) isComplete() bool {
	return l.position == nil || l.position.EndId == protocol.EndOfView
}

// hasRevokedSigner reports whether a part of l may be forged. No later page would replace that part.
func (l *ServiceList) hasRevokedSigner(trust *secure.Trust) bool {
	for key, index := range l.signers {
		if trust.IsRevoked(key, index) {
			return true
		}
	}
	return false
}

// decodeWholeView takes the reply to a request that had the digest of held.
func decodeWholeView(s *Session, reply *wirev1.LookupReply, held *ServiceList) (*ServiceList, error) {
	if len(reply.GetDigest()) == 0 {
		return nil, apierror.New(apierror.Internal, "the view at index=%d has no digest", reply.GetIndex())
	}
	list := &ServiceList{Index: reply.Index, Services: held.Services, digest: held.digest}
	if !bytes.Equal(reply.Digest, held.digest) {
		var decoded wirev1.ServiceView
		if err := decoded.UnmarshalVT(reply.View); err != nil {
			return nil, apierror.New(apierror.Internal, "decode the view at index=%d: %v", reply.Index, err)
		}
		list.Services, list.digest = decoded.Services, token.HashView(reply.View)
	}
	if statement, _ := verifyStatement(s, reply); bytes.Equal(statement.GetDigest(), list.digest) {
		list.Statement = statement
	}
	return list, nil
}

// applyPage takes the reply to a request that had the position of base, which is signed or noServices.
// It accepts an unsigned page only as the last one, so that a router cannot make a list grow without bound.
func applyPage(s *Session, reply *wirev1.LookupReply, base *ServiceList) (*ServiceList, error) {
	var page wirev1.ViewPage
	switch err := page.UnmarshalVT(reply.Page); {
	case err != nil || page.Position == nil:
		return nil, apierror.New(apierror.Internal, "the page of the view at index=%d is malformed", reply.Index)
	case page.Base == nil:
		base = noServices
	case page.Base.Version != base.position.Version || page.Base.EndId != base.position.EndId:
		return nil, apierror.New(apierror.Internal, "the page of the view follows position={%v}, expected {%v}", page.Base, base.position)
	}
	list := &ServiceList{Index: reply.Index, Services: mergePage(base, &page), position: page.Position}
	if statement, key := verifyStatement(s, reply); bytes.Equal(statement.GetPageDigest(), token.HashView(reply.Page)) {
		list.Statement, list.signers = statement, map[token.KeyID]uint64{}
		maps.Copy(list.signers, base.signers)
		list.signers[key] = reply.Index
	} else if !list.isComplete() {
		return nil, apierror.New(apierror.Unavailable, "the page of the view at index=%d has no valid signature", reply.Index)
	}
	return list, nil
}

func compareNames(a, b *wirev1.ServiceEntry) int { return strings.Compare(a.Name, b.Name) }

// mergePage returns the services of base after page. It reorders page.Services.
func mergePage(base *ServiceList, page *wirev1.ViewPage) []*wirev1.ServiceEntry {
	if len(page.Services)+len(page.RemovedIds) == 0 && page.Position.EndId >= base.position.EndId {
		return base.Services
	}
	replacedIDs := slices.Clone(page.RemovedIds)
	for _, entry := range page.Services {
		if entry.Id < base.position.EndId {
			replacedIDs = append(replacedIDs, entry.Id)
		}
	}
	slices.Sort(replacedIDs)
	kept := slices.DeleteFunc(slices.Clone(base.Services), func(entry *wirev1.ServiceEntry) bool {
		_, isReplaced := slices.BinarySearch(replacedIDs, entry.Id)
		return isReplaced || entry.Id >= page.Position.EndId
	})
	slices.SortFunc(page.Services, compareNames)
	merged := make([]*wirev1.ServiceEntry, 0, len(kept)+len(page.Services))
	for _, entry := range page.Services {
		offset, _ := slices.BinarySearchFunc(kept, entry, compareNames)
		merged, kept = append(append(merged, kept[:offset]...), entry), kept[offset:]
	}
	return append(merged, kept...)
}

// hasEqualServices ignores the IDs, which only pages have.
func (l *ServiceList) hasEqualServices(other *ServiceList) bool {
	return slices.EqualFunc(l.Services, other.Services, func(a, b *wirev1.ServiceEntry) bool {
		return a == b || a.Addressable == b.Addressable &&
			cmp.Or(compareNames(a, b), slices.Compare(a.Attributes, b.Attributes), slices.Compare(a.Addresses, b.Addresses), slices.Compare(a.Ports, b.Ports)) == 0
	})
}

// verifyStatement returns nil unless a controller has signed the statement of reply for its index and this identity.
func verifyStatement(s *Session, reply *wirev1.LookupReply) (*wirev1.ViewStatement, token.KeyID) {
	var key token.KeyID
	statement, err := secure.VerifyStatement(s.endpoint.Trust(), reply.Statement, func(signed *wirev1.Signed, clusterID string, resolveKey token.KeyResolver) (*wirev1.ViewStatement, error) {
		key = token.GetSignerID(signed)
		return token.VerifyViewStatement(signed, clusterID, resolveKey)
	})
	if err != nil || statement.IdentityId != s.identity.Credentials().ID || statement.Index != reply.Index {
		return nil, key
	}
	return statement, key
}
