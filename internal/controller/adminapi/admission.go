package adminapi

import (
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// Limits on requests in flight. Admins are exempt, so that no other caller can
// keep an operator out.
const (
	maxRequestsPerSubject = 256
	maxAnonymousRequests  = 1024
	maxTotalRequests      = 16_384

	admissionRetryDelay = 250 * time.Millisecond
)

// subject is the zero value for anonymous callers.
type subject struct {
	role pki.Role
	id   uint32
}

// admission counts requests in flight. Its zero value is ready for use.
type admission struct {
	// mutex is a leaf in every lock order.
	mutex      sync.Mutex
	counts     map[subject]int
	totalCount int
}

func (a *admission) admitRequest(caller subject) error {
	limit := maxRequestsPerSubject
	if caller == (subject{}) {
		limit = maxAnonymousRequests
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if count := a.counts[caller]; count >= limit || a.totalCount >= maxTotalRequests {
		err := apierror.New(apierror.Overloaded, "too many requests in flight: caller=%d of %d, total=%d of %d", count, limit, a.totalCount, maxTotalRequests)
		err.RetryAfter = admissionRetryDelay
		return err
	}
	if a.counts == nil {
		a.counts = map[subject]int{}
	}
	a.counts[caller]++
	a.totalCount++
	return nil
}

func (a *admission) releaseRequest(caller subject) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.totalCount--
	if a.counts[caller]--; a.counts[caller] == 0 {
		delete(a.counts, caller)
	}
}

// limitConcurrency sheds a request before its body is read.
func (s *Server) limitConcurrency(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := readPeer(request.Context())
		identity, _ := s.Store.Current().Identity(ids.Identity(peer.ID))
		if isAdmin := peer.Role == pki.RoleIdentity && identity.Admin && identity.HasKey(peer.PublicKey); !isAdmin {
			caller := subject{peer.Role, peer.ID}
			if err := s.admission.admitRequest(caller); err != nil {
				_ = errorWriter.Write(writer, request, encodeError(err))
				return
			}
			defer s.admission.releaseRequest(caller)
		}
		next.ServeHTTP(writer, request)
	})
}
