package store

import (
	"fmt"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BenchmarkApplyAmongStaff measures writes that every controller checks, beside 50,000 staff identities of two issuers.
func BenchmarkApplyAmongStaff(b *testing.B) {
	f := newActivatedFixture(b)
	staff := Put(newProvider("second", "B"))
	for number := range 50_000 {
		staff.Puts = append(staff.Puts, NewObject(&apiv1.Identity{
			Name: fmt.Sprintf("person.%d@corp.example", number), Staff: &apiv1.Staff{Provider: "corp", Subject: fmt.Sprint("s", number)},
		}))
	}
	f.apply(staff)
	f.apply(Put(&apiv1.Identity{Name: "printer"}))
	for _, testCase := range []struct {
		name        string
		transaction *apiv1.Transaction
	}{
		{"token", newIdentityToken("secret", "printer")},
		{"deletion", &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: identityKind, Name: "printer"}}}},
		{"enrollment", newEnrollmentAt("corp", "person.new@corp.example")},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			for b.Loop() {
				if _, _, err := f.Apply(f.Index()+1, testCase.transaction); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
