package dashboard

import (
	"net/url"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSearchIgnoresAccentsAndWordOrder(t *testing.T) {
	c := newMockCluster(t, 2)
	c.rows[0].Spec, c.rows[1].Spec = &wire.PeerSpec{Name: "Zoë Müller-Sørensen"}, &wire.PeerSpec{Name: "Zoe Tāmaki"}
	for search, expected := range map[string]int{"zoe": 2, " ZOË ": 2, "sorensen zoe": 1, "Mu\u0308ller, Zoë": 1, "tamaki": 1, "tamaki muller": 0} {
		expectEqual(t, "the matches of "+search, fetchJSON[PeerPage](t, c, "peers?search="+url.QueryEscape(search)).MatchCount, expected)
	}
}
