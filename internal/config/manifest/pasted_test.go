package manifest

import (
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestPastedValuesAreRefused(t *testing.T) {
	const provider = "{kind: OidcProvider, name: corp, issuer: 'https://login.example', "
	for document, expected := range map[string]string{
		"{kind: Service, name: a, addresses: [“wms.example”]}":                               "typographic quotes",
		"{kind: Service, name: a, addresses: [site–12.example]}":                             "U+2013",
		"{kind: Service, name: a, addresses: [“a.example, b.example”]}":                      "U+201C",
		"{kind: Service, name: a, addresses: [bücher.example, 例え。jp]}":                       "",
		"{kind: Service, name: a, ports: []}":                                                "ports is empty",
		"{kind: Service, name: a, ports: }":                                                  "ports is empty",
		"{kind: Router, name: a, region: “east”}":                                            "typographic quotes",
		provider + "audience: 'holdfast\u200b'}":                                             "invisible character",
		provider + "audience: a, mappings: [{claim: ' groups ', value: x, role: helpdesk}]}": "a space",
		provider + "audience: a, required_claims: {hd: ‘example.com’}}":                      "typographic quotes",
		provider + "audience: a, required_claims: {team: Team «Nord»}}":                      "",
	} {
		transaction, err := Parse("file.yaml", []byte(document))
		if err == nil {
			err = Check(transaction)
		}
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", document, err, expected)
		}
	}
}

func TestPastedValuesAreRefusedByTheAPIAndStillApplyFromTheLog(t *testing.T) {
	addresses := []string{"“wms.example”", "10.0.0.5"}
	for _, object := range []*apiv1.Object{
		store.NewObject(&apiv1.Service{Name: "a", Addresses: addresses}),
		store.NewObject(&apiv1.OidcProvider{Name: "corp", Issuer: "https://login.example", Audience: "holdfast "}),
	} {
		transaction := &apiv1.Transaction{Puts: []*apiv1.Object{object}}
		if _, err := store.EncodeCommand(transaction); err == nil {
			t.Errorf("EncodeCommand accepted %v", object)
		}
		if _, _, err := store.Empty().Apply(1, transaction); err != nil {
			t.Errorf("Apply = %v for a logged %v, expected nil", err, object)
		}
	}
	if _, err := address.ParseRanges(addresses, nil); err != nil {
		t.Errorf("ParseRanges = %v, expected the stored service to keep its valid address", err)
	}
}

func TestTotalRowIsNoIdentity(t *testing.T) {
	if _, err := ParseCSV("list.csv", []byte("name,attributes,count\nscanner-1,scanner,1\nTotal,,1\n")); err == nil || !strings.Contains(err.Error(), "list.csv:3") {
		t.Errorf("error = %v, expected one for line 3", err)
	}
}
