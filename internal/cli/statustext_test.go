package cli

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

func TestGreatestLagSaysThatItLacksStores(t *testing.T) {
	log := client.CatalogLog{Groups: []client.LogGroup{{Copies: []client.LogCopy{{Address: "a", LagEntries: new(uint64(2))}, {Address: "b"}}}}}
	if text, expected := formatCatalogLog(log), "greatest lag 2 entries, but unknown for 1 of the stores"; !strings.Contains(text, expected) {
		t.Errorf("the text is %q; expected %q", text, expected)
	}
}
