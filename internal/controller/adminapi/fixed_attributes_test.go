package adminapi

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A retry at a v0.4.1 member lacks the field, and must get the result of the first attempt.
func TestContentHashOmitsHasFixedAttributes(t *testing.T) {
	transaction := store.Put(&apiv1.Identity{Name: "ana", Attributes: []string{"payroll"}})
	expected, err := hashTransaction(transaction)
	if err != nil {
		t.Fatal(err)
	}
	transaction.Puts[0].HasFixedAttributes = true
	actual, err := hashTransaction(transaction)
	if err != nil || actual != expected || !transaction.Puts[0].HasFixedAttributes {
		t.Errorf("hash=%x error=%v transaction=%v, expected hash=%x and an unchanged transaction", actual, err, transaction, expected)
	}
}
