package login

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

const (
	// refreshRetryDelay follows a failed refresh.
	refreshRetryDelay = 5 * time.Second
	// validTokenWait is how long after its start a refresh delays callers whose ID token is still valid.
	validTokenWait = 2 * time.Second
	// refusalInterval is the least time between the refreshes that refusals cause, because the next token may be refused too.
	refusalInterval = time.Minute
)

// Source supplies the ID token of one identity file, and refreshes it. It is safe
// for concurrent use, also by several processes.
type Source struct {
	identityFile string
	logger       *slog.Logger

	// mutex guards the fields below, and is a leaf in every lock order.
	mutex sync.Mutex
	// unsaved holds refreshed tokens that could not be written, or is nil.
	unsaved *Tokens
	// latest is nil before the first refresh.
	latest *refresh
	// refusedIDToken is due for a refresh at any age. refusedAt is when it was set.
	refusedIDToken string
	refusedAt      time.Time
}

// refresh is one attempt to replace the tokens.
type refresh struct {
	startedAt time.Time
	// isConnected is set once the provider may receive the request.
	isConnected atomic.Bool
	// done is closed when the fields below it are set.
	done    chan struct{}
	tokens  *Tokens
	err     error
	endedAt time.Time
}

func (r *refresh) isSuperseded() bool {
	select {
	case <-r.done:
		return r.err == nil || time.Since(r.endedAt) >= refreshRetryDelay
	default:
		return false
	}
}

// NewSource reads nothing yet, so it notices a later login.
func NewSource(identityFile string, logger *slog.Logger) *Source {
	return &Source{identityFile: identityFile, logger: logger}
}

// ReadIDToken returns "" if the identity has never logged in at a provider. While the
// provider is unreachable it returns the last ID token until that expires.
func (s *Source) ReadIDToken(ctx context.Context) (string, error) {
	tokens, err := s.loadNewest()
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", newLoginRequired(err)
	}
	if !s.isRefreshDue(tokens) {
		return tokens.IDToken, nil
	}
	current := s.startRefresh(ctx)
	var timeout <-chan time.Time
	if wait := s.computeRefreshWait(tokens, current); readWallClock().Add(wait).Before(tokens.ExpiresAt) {
		timeout = time.After(wait - time.Since(current.startedAt))
	}
	select {
	case <-current.done:
		if err = current.err; err == nil {
			return current.tokens.IDToken, nil
		}
	case <-ctx.Done():
		err = ctx.Err()
	case <-timeout:
		return tokens.IDToken, nil
	}
	if readWallClock().Before(tokens.ExpiresAt) {
		return tokens.IDToken, nil
	}
	return "", newLoginRequired(fmt.Errorf("the ID token has expired: %w", err))
}

// ReportRefusal makes the next ReadIDToken refresh idToken, which a controller has refused. The provider may have withdrawn its signing key.
func (s *Source) ReportRefusal(idToken string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.refusedAt) >= refusalInterval {
		s.refusedIDToken, s.refusedAt = idToken, time.Now()
	}
}

// computeRefreshWait returns how long after its start current delays a caller whose ID token has not expired.
// A refused token will probably be refused again, so callers wait until requestTimeout after the refusal.
func (s *Source) computeRefreshWait(tokens *Tokens, current *refresh) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tokens.IDToken != s.refusedIDToken {
		return validTokenWait
	}
	return max(validTokenWait, s.refusedAt.Add(requestTimeout).Sub(current.startedAt))
}

func (s *Source) isRefreshDue(tokens *Tokens) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return tokens.IDToken == s.refusedIDToken && tokens.RefreshToken != "" || tokens.isRefreshDue(readWallClock())
}

// Wait returns once the provider has answered any refresh that it may have
// received, and tries once more to save tokens that the disk has refused. Call it before the process exits.
func (s *Source) Wait() {
	s.mutex.Lock()
	latest := s.latest
	s.mutex.Unlock()
	if latest != nil && latest.isConnected.Load() {
		<-latest.done
	}
	s.mutex.Lock()
	hasUnsaved := s.unsaved != nil
	s.mutex.Unlock()
	if !hasUnsaved {
		return
	}
	if err := s.saveNewest(); err != nil {
		s.logger.Warn("cannot save the refreshed tokens, so the next process may need a new login", "error", err)
	}
}

func (s *Source) saveNewest() error {
	unlock, err := lockTokens(context.Background(), s.identityFile)
	if err != nil {
		return err
	}
	defer unlock()
	tokens, err := s.loadNewest()
	if err != nil {
		return err
	}
	return tokens.writeFile(s.identityFile)
}

func newLoginRequired(cause error) error {
	return apierror.New(apierror.Unauthenticated, "%v; run `holdfast login --oidc`", cause)
}

func (s *Source) loadNewest() (*Tokens, error) {
	tokens, err := loadTokens(s.identityFile)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && s.unsaved != nil && !s.unsaved.ReceivedAt.Before(tokens.ReceivedAt) {
		return new(*s.unsaved), nil
	}
	return tokens, err
}

// startRefresh returns the latest refresh if it is running or has just failed, and otherwise a new one.
func (s *Source) startRefresh(ctx context.Context) *refresh {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest != nil && !s.latest.isSuperseded() {
		return s.latest
	}
	started := &refresh{startedAt: time.Now(), done: make(chan struct{})}
	s.latest = started
	// The refresh outlives its caller, because abandoning it could lose the only valid refresh token.
	ctx = httptrace.WithClientTrace(context.WithoutCancel(ctx), &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { started.isConnected.Store(true) },
	})
	go func() {
		defer close(started.done)
		if started.tokens, started.err = s.refreshTokens(ctx); started.err != nil {
			s.logger.Warn("cannot refresh the ID token", "error", started.err)
		}
		started.endedAt = time.Now()
	}()
	return started
}

func (s *Source) refreshTokens(ctx context.Context) (*Tokens, error) {
	unlock, err := lockTokens(ctx, s.identityFile)
	if err != nil {
		return nil, err
	}
	defer unlock()
	// Another process may have refreshed them.
	tokens, err := s.loadNewest()
	if err != nil || !s.isRefreshDue(tokens) {
		return tokens, err
	}
	if tokens.RefreshToken == "" {
		return nil, errors.New("the provider issued no refresh token: allow the scope offline_access")
	}
	isChanged, err := tokens.refresh(ctx)
	if !isChanged {
		return nil, err
	}
	saveError := tokens.writeFile(s.identityFile)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsaved = nil; saveError != nil {
		s.logger.Warn("cannot save the refreshed tokens, so other processes may need a new login", "error", saveError)
		s.unsaved = tokens
	}
	return tokens, err
}
