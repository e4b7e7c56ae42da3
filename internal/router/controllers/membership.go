package controllers

import (
	"bytes"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/version"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxFormerAddresses = 15

// IsMember reports whether the controller with a certificate from issuerKey is in the configuration, or in
// a later membership that its members have attested. With no configuration, every controller is.
func (p *Pool) IsMember(id ids.Controller, issuerKey []byte) bool {
	if known := p.FindController(id); p.Config() == nil || known != nil && bytes.Equal(known.IssuerKey, issuerKey) {
		return true
	}
	return slices.ContainsFunc(token.ListAttestedMembers(p.buildMembership(), p.memberships, nil), func(member *wirev1.MemberKeys) bool {
		return ids.Controller(member.Id) == id && bytes.Equal(member.IssuerKey, issuerKey)
	})
}

func (p *Pool) buildMembership() *wirev1.MembershipStatement {
	return token.BuildMembership(p.Config().GetIndex(), p.Config().GetControllers())
}

// BuildMembershipRequest returns the Hello for a controller that is no known member. It shows the
// cluster epoch, which fences a controller that a recovery has excluded, and asks for a MembershipProof.
func (p *Pool) BuildMembershipRequest() *wirev1.RouterMessage {
	return &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Hello{Hello: &wirev1.Hello{
		Incarnation: uint64(p.Incarnation), Address: p.Address, Version: version.Number, RequestsMembership: true,
		Witness: &wirev1.WitnessReport{ClusterEpoch: p.ClusterEpoch(), EarlierEpochs: p.state.EarlierEpochs},
	}}}
}

// ObserveMembershipProof keeps the statements of proof that follow from the configuration. Its sender need not be trusted.
func (p *Pool) ObserveMembershipProof(proof *wirev1.MembershipProof) {
	p.memberships = token.TraceMemberships(p.buildMembership(), token.MergeMemberships(p.ClusterID, p.memberships, proof.GetStatements()), nil)
}

// FormerAddresses returns where removed controllers may still run. It must not be modified.
func (s *StateStore) FormerAddresses() []string { return s.state.FormerAddresses }

// FormerIssuerKeys returns the keys that authenticate removed controllers. It must not be modified.
func (s *StateStore) FormerIssuerKeys() [][]byte { return s.state.FormerIssuerKeys }

// recordFormerIssuerKeys precedes the replacement of the configuration with next.
func (s *StateStore) recordFormerIssuerKeys(next *wirev1.RouterConfig) {
	keys := slices.Clone(s.state.FormerIssuerKeys)
	for _, member := range s.Config().GetControllers() {
		keys = append(keys, member.IssuerKey)
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return slices.ContainsFunc(next.Controllers, func(member *wirev1.ControllerInfo) bool { return slices.Equal(member.IssuerKey, key) })
	})
	s.state.FormerIssuerKeys = keys[max(0, len(keys)-maxFormerAddresses):]
}

// recordFormerAddresses precedes the replacement of the configuration with next.
func (s *StateStore) recordFormerAddresses(next *wirev1.RouterConfig) {
	addresses := slices.Clone(s.state.FormerAddresses)
	for _, member := range s.Config().GetControllers() {
		addresses = append(addresses, member.Address)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return slices.ContainsFunc(next.Controllers, func(member *wirev1.ControllerInfo) bool { return member.Address == address })
	})
	s.state.FormerAddresses = addresses[max(0, len(addresses)-maxFormerAddresses):]
}
