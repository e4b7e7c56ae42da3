package apicodec

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// A retry at a v0.4.1 member lacks the field, and must get the result of the first attempt.
func TestContentHashOmitsHasFixedAttributes(t *testing.T) {
	transaction := store.Put(&apiv1.Identity{Name: "ana", Attributes: []string{"payroll"}})
	expected, err := HashTransaction(transaction)
	if err != nil {
		t.Fatal(err)
	}
	transaction.Puts[0].HasFixedAttributes = true
	actual, err := HashTransaction(transaction)
	if err != nil || actual != expected || !transaction.Puts[0].HasFixedAttributes {
		t.Errorf("hash=%x error=%v transaction=%v, expected hash=%x and an unchanged transaction", actual, err, transaction, expected)
	}
}

func TestIdentityIsHashedLikeAnyObject(t *testing.T) {
	object := store.NewObject(&apiv1.Identity{Name: "ana", Admin: new(false), Staff: &apiv1.Staff{Provider: "corp", Subject: "1"}})
	object.Source, object.ReplacesJwks, object.HasFixedAttributes = "f:1", true, true
	expected := object.CloneVT()
	clearUnhashedFields(expected.ProtoReflect())
	if actual := omitUnhashedFields(object); !proto.Equal(actual, expected) || object.Source == "" {
		t.Errorf("content=%v object=%v, expected %v and an unchanged object", actual, object, expected)
	}
}
