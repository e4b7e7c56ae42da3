package cli

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/tunnel/intercept"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestUnsignedViewYieldsNoTable(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	view := convertView(sdk.View{Index: 7, Services: []sdk.Service{{Name: "wms", Addresses: []string{"bank.example"}}}})
	if table, err := buildSignedTable(view, signedTable{}, logger); table.Table != nil || !errors.Is(err, errUnsignedView) {
		t.Errorf("unsigned view: table=%v error=%v, expected %v", table, err, errUnsignedView)
	}
	view.IsSigned = true
	if table, err := buildSignedTable(view, signedTable{}, logger); err != nil || table.FindService("wms") == nil {
		t.Errorf("signed view: table=%v error=%v, expected the service wms", table, err)
	}
	held, _ := buildSignedTable(view, signedTable{}, logger)
	for text, isReused := range map[string]bool{"bank.example": true, "shop.example": false} {
		view.Services = []intercept.Service{{Name: "wms", Addresses: []string{text}}}
		if table, _ := buildSignedTable(view, held, logger); (table.Table == held.Table) != isReused {
			t.Errorf("address=%s: expected is_reused=%t", text, isReused)
		}
	}
}
