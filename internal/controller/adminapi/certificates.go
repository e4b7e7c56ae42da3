package adminapi

import (
	"bytes"
	"net/http"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// ObservePeer records the certificate of a peer that holds its enrolled key, and reports whether it does.
func (s *Server) ObservePeer(peer pki.Peer) (isEnrolled bool) {
	snapshot := s.Store.Current()
	switch peer.Role {
	case pki.RoleIdentity:
		identity, _ := snapshot.Identity(ids.Identity(peer.ID))
		isEnrolled = identity.HasKey(peer.PublicKey)
	case pki.RoleRouter:
		isEnrolled = bytes.Equal(snapshot.Router(ids.Router(peer.ID)).GetPublicKey(), peer.PublicKey)
	default:
	}
	if isEnrolled {
		holder := presence.Holder{Role: peer.Role, ID: peer.ID}
		s.Devices.RecordCertificate(holder, peer.NotAfter.UnixMilli())
		s.Devices.RecordRoot(holder, peer.RootID)
	}
	return isEnrolled
}

// observeCertificates tells a caller whose certificate is due to renew it, whatever it requests.
func (s *Server) observeCertificates(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if peer, err := readPeer(request.Context()); err == nil && s.ObservePeer(peer) {
			current := s.readState()
			now, settings := current.status.ClusterTime, current.snapshot.Settings()
			isSuperseded := peer.RootID.IsSupersededBy(pki.IdentifyRequiredRoot(settings.GetRoots()))
			if !now.IsZero() && (isSuperseded || pki.IsRenewalDue(peer.NotAfter, now, settings.GetRenewBeforeMs())) {
				writer.Header().Set(apicodec.RenewHeader, "true")
			}
		}
		next.ServeHTTP(writer, request)
	})
}
