package controllers

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestOlderConfigSuppliesOnlyMissingAddresses(t *testing.T) {
	store, err := LoadStateStore("", new(pki.Credentials))
	if err != nil {
		t.Fatal(err)
	}
	store.AcceptConfig(&wirev1.RouterConfig{Index: 2, Peers: []*wirev1.LinkPeer{{Id: 1, Dial: true}, {Id: 2, Dial: true, Address: "new:2"}}})
	store.AcceptConfig(&wirev1.RouterConfig{Index: 1, Peers: []*wirev1.LinkPeer{{Id: 1, Dial: true, Address: "old:1"}, {Id: 2, Dial: true, Address: "old:2"}}})
	if saved := store.Config(); saved.Index != 2 || saved.Peers[0].Address != "old:1" || saved.Peers[1].Address != "new:2" {
		t.Errorf("config=%v, expected index 2 with the addresses old:1 and new:2", saved)
	}
}
