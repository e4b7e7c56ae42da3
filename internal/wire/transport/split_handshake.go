package transport

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// These are flags of a probe, which a peer that cannot split ignores.
const (
	// flagBulkRequest asks the server for an offer.
	flagBulkRequest protocol.Flags = 1 << iota
	// flagBulkOffer tells the client that the server expects its bulk connection.
	flagBulkOffer
)

const (
	// The client starts a bulk connection with this keying material of the main one, and the server answers with one byte.
	bulkTokenLabel = "EXPORTER-holdfast-bulk"
	bulkTokenSize  = 32
)

var errNoBulkOffer = errors.New("no connection of this peer expects a bulk connection")

// keyDigest is the SHA-256 of a peer's public key.
type keyDigest [sha256.Size]byte

func readPeerKey(secured *tls.Conn) (digest keyDigest, isPresent bool) {
	certificates := secured.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return digest, false
	}
	return sha256.Sum256(certificates[0].RawSubjectPublicKeyInfo), true
}

// BulkDialFunc connects to the server of a hop, with protocol.Bulk and the client's certificate.
type BulkDialFunc func(ctx context.Context) (*tls.Conn, error)

// EnableBulkDial lets the client's end of a hop split. The owner must then read with ReadFrames, and must not have started.
func (c *Conn) EnableBulkDial(dial BulkDialFunc) { c.enableSplit(&splitter{dial: dial}) }

// EnableBulkAccept is EnableBulkDial for the server's end.
func (c *Conn) EnableBulkAccept(acceptor *BulkAcceptor) { c.enableSplit(&splitter{acceptor: acceptor}) }

func (c *Conn) enableSplit(split *splitter) {
	secured, isSecured := c.stream.(*tls.Conn)
	if isSecured {
		split.main = c
		split.peerKey, isSecured = readPeerKey(secured)
	}
	if isSecured {
		c.split = split
	}
}

func (s *splitter) exportToken() ([]byte, error) {
	state := s.main.stream.(*tls.Conn).ConnectionState()
	return state.ExportKeyingMaterial(bulkTokenLabel, nil, bulkTokenSize)
}

// requestBulk requires main.mutex, as do the next three methods.
func (s *splitter) requestBulk(batch *Batch) {
	if s.acceptor != nil {
		s.handleProbeFlags(batch, flagBulkRequest)
	} else if s.cancelAttempt == nil {
		s.main.sendOwnChunk(batch, chunkHeader{frameType: frameHop, flags: flagBulkRequest}, nil)
	}
}

// handleProbeFlags starts an attempt, unless the hop has one or is split. s may be nil.
func (s *splitter) handleProbeFlags(batch *Batch, flags protocol.Flags) {
	if s == nil || s.cancelAttempt != nil {
		return
	}
	switch canSplit := s.canStartExchange() && s.bulk.Load() == nil; {
	case canSplit && s.acceptor != nil && flags == flagBulkRequest:
		s.acceptor.addOffer(s.startAttempt(), s)
		s.main.sendOwnChunk(batch, chunkHeader{frameType: frameHop, flags: flagBulkOffer}, nil)
	case canSplit && s.dial != nil && flags == flagBulkOffer:
		go s.connectBulk(s.startAttempt())
	}
}

// startAttempt returns a context that is canceled, under main.mutex, when the attempt ends.
func (s *splitter) startAttempt() context.Context {
	attempt, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(maxStepDuration, func() {
		s.main.mutex.Lock()
		defer s.main.mutex.Unlock()
		if attempt.Err() == nil {
			s.endAttempt()
		}
	})
	s.cancelAttempt = func() {
		timer.Stop()
		cancel()
	}
	return attempt
}

func (s *splitter) endAttempt() {
	if s.cancelAttempt != nil {
		s.cancelAttempt()
		s.cancelAttempt = nil
	}
}

func (s *splitter) connectBulk(attempt context.Context) {
	secured, err := s.dial(attempt)
	if err == nil {
		err = s.completeAttempt(attempt, secured, func(token []byte) error {
			if key, _ := readPeerKey(secured); key != s.peerKey {
				return errors.New("the bulk connection reached another server")
			}
			if _, err := secured.Write(token); err != nil {
				return err
			}
			_, err := io.ReadFull(secured, token[:1])
			return err
		})
	}
	s.main.mutex.Lock()
	defer s.main.mutex.Unlock()
	if err != nil && attempt.Err() == nil {
		s.closeBulkAndNotify()
	}
}

// completeAttempt attaches secured if exchangeToken succeeds, and otherwise closes it.
func (s *splitter) completeAttempt(attempt context.Context, secured *tls.Conn, exchangeToken func(token []byte) error) error {
	stop := context.AfterFunc(attempt, func() { _ = secured.NetConn().Close() })
	token, err := s.exportToken()
	if err == nil {
		err = exchangeToken(token)
	}
	if stop(); err != nil {
		_ = secured.NetConn().Close()
		return err
	}
	s.attach(attempt, secured)
	return nil
}

// BulkAcceptor gives a server's incoming bulk connections to their hops. The zero value is ready, and it is safe for concurrent use.
type BulkAcceptor struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// offers holds the latest one to each peer. An offer admits one connection, so a peer has at most one for each of its hops.
	offers map[keyDigest]bulkOffer
}

type bulkOffer struct {
	attempt context.Context //nolint:containedctx // The offer lasts as long as its attempt.
	split   *splitter
}

func (a *BulkAcceptor) addOffer(attempt context.Context, split *splitter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.offers == nil {
		a.offers = map[keyDigest]bulkOffer{}
	}
	a.offers[split.peerKey] = bulkOffer{attempt, split}
	context.AfterFunc(attempt, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.offers[split.peerKey].attempt == attempt {
			delete(a.offers, split.peerKey)
		}
	})
}

// Accept takes ownership of a connection of protocol.Bulk whose client's certificate is verified.
func (a *BulkAcceptor) Accept(secured *tls.Conn) error {
	key, _ := readPeerKey(secured)
	a.mutex.Lock()
	offer, exists := a.offers[key]
	delete(a.offers, key)
	a.mutex.Unlock()
	if !exists {
		_ = secured.NetConn().Close()
		return errNoBulkOffer
	}
	return offer.split.completeAttempt(offer.attempt, secured, func(expected []byte) error {
		token := make([]byte, bulkTokenSize)
		if _, err := io.ReadFull(secured, token); err != nil {
			return fmt.Errorf("read the token of a bulk connection: %w", err)
		}
		if subtle.ConstantTimeCompare(token, expected) != 1 {
			return fmt.Errorf("%w: the token is that of another connection", errNoBulkOffer)
		}
		_, err := secured.Write([]byte{0})
		return err
	})
}
