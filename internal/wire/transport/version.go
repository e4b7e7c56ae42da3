package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// ErrProtocolVersion means that the peer runs a release with another version of the protocol.
var ErrProtocolVersion = errors.New("incompatible protocol version")

// parseProtocol returns version 0 for an ALPN name that is not one of this project's.
func parseProtocol(protocol string) (name string, version int) {
	name, suffix, _ := strings.Cut(protocol, "/")
	if version, err := strconv.Atoi(suffix); err == nil && strings.HasPrefix(name, "holdfast-") {
		return name, version
	}
	return name, 0
}

// checkVersion returns ErrProtocolVersion if the two ends share no protocol, but have one in different versions.
func checkVersion(localProtocols, peerProtocols []string) error {
	if slices.ContainsFunc(peerProtocols, func(peer string) bool { return slices.Contains(localProtocols, peer) }) {
		return nil
	}
	for _, peer := range peerProtocols {
		peerName, peerVersion := parseProtocol(peer)
		for _, local := range localProtocols {
			if name, _ := parseProtocol(local); name == peerName && peerVersion > 0 {
				return fmt.Errorf("%w: the peer speaks %s/%d and this program %s; upgrade the older one", ErrProtocolVersion, name, peerVersion, local)
			}
		}
	}
	return nil
}

// detectOldServer returns a config that also offers the protocol's earlier
// versions, only to learn which one a server speaks and to refuse it by name.
func detectOldServer(config *tls.Config) *tls.Config {
	if len(config.NextProtos) != 1 {
		return config
	}
	name, version := parseProtocol(config.NextProtos[0])
	if version <= 1 {
		return config
	}
	extended := config.Clone()
	extended.NextProtos = slices.Clone(config.NextProtos)
	for version--; version > 0; version-- {
		extended.NextProtos = append(extended.NextProtos, name+"/"+strconv.Itoa(version))
	}
	extended.VerifyConnection = func(state tls.ConnectionState) error {
		if err := checkVersion(config.NextProtos, []string{state.NegotiatedProtocol}); err != nil || config.VerifyConnection == nil {
			return err
		}
		return config.VerifyConnection(state)
	}
	return extended
}

// LogVersionMismatches returns a server's config that logs the clients that it refuses for their protocol version.
func LogVersionMismatches(config *tls.Config, logger *slog.Logger) *tls.Config {
	limiter := &rate.Sometimes{Interval: 10 * time.Second}
	extended := config.Clone()
	extended.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if config.GetConfigForClient != nil {
			selected, err = config.GetConfigForClient(hello)
		}
		if mismatch := checkVersion(cmp.Or(selected, config).NextProtos, hello.SupportedProtos); mismatch != nil {
			limiter.Do(func() {
				logger.Warn("refused a connection", "peer", hello.Conn.RemoteAddr().String(), "error", mismatch)
			})
		}
		return selected, err
	}
	return extended
}
