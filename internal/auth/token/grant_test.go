package token

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestGrantsListExactlyTheirServicesAndFitHandshake(t *testing.T) {
	key := SigningKey{ID: KeyID{Controller: math.MaxUint32, Key: math.MaxUint32}, Private: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	for _, step := range []uint32{2, 200, 1 << 21} {
		var remaining []uint32
		for index := range uint32(1000) {
			remaining = append(remaining, math.MaxUint32-(1000-index)*step)
		}
		for len(remaining) > 0 {
			grant := &wirev1.Grant{IdentityId: math.MaxUint32, PublicKey: make([]byte, ed25519.PublicKeySize), ExpiryMs: math.MaxInt64}
			offered := remaining
			remaining = FillGrant(grant, offered)
			for index, id := range offered {
				if isListed := index < len(offered)-len(remaining); GrantsService(grant, ids.Service(id)) != isListed || GrantsService(grant, ids.Service(id-1)) {
					t.Fatalf("step=%d service_id=%d: expected is_listed=%t, and not its predecessor", step, id, isListed)
				}
			}
			if size := len(Encode(SignGrantStatement(key, "cluster", grant))); size > 512 {
				t.Fatalf("step=%d: size=%d, expected at most 512", step, size)
			}
		}
	}
}

func TestGrantsOfRangesListExactlyTheirServicesAndFitHandshake(t *testing.T) {
	key := SigningKey{ID: KeyID{Controller: math.MaxUint32, Key: math.MaxUint32}, Private: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	const firstID = math.MaxUint32 - 3000
	for _, period := range []uint32{2, 7, 200, 5000} {
		var remaining []uint32
		for offset := range uint32(3001) {
			if offset%period != 1 {
				remaining = append(remaining, firstID+offset)
			}
		}
		for len(remaining) > 0 {
			grant := &wirev1.Grant{IdentityId: math.MaxUint32, PublicKey: make([]byte, ed25519.PublicKeySize), ExpiryMs: math.MaxInt64}
			offered := remaining
			remaining = FillGrantWithRanges(grant, offered)
			for id := uint32(firstID - 1); id != 0; id++ {
				if _, isListed := slices.BinarySearch(offered[:len(offered)-len(remaining)], id); GrantsService(grant, ids.Service(id)) != isListed {
					t.Fatalf("period=%d service_id=%d: expected is_listed=%t", period, id, isListed)
				}
			}
			if size := len(Encode(SignGrantStatement(key, "cluster", grant))); size > 512 {
				t.Fatalf("period=%d: size=%d, expected at most 512", period, size)
			}
		}
	}
}
