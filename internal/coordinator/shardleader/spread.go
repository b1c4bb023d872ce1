package shardleader

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// spread counts the distinct churn groups, time zones and networks of a set of peers.
type spread struct{ groups, zones, networks int }

// groupSpread is the spread without which nothing is acknowledged.
var groupSpread = spread{groups: wire.AcknowledgementGroups}

func countSpread(factors []policy.Factors) (result spread) {
	result.groups, result.zones, result.networks = policy.CountSpread(factors)
	return result
}

// getRequiredSpread returns the spread that placement aims at with the peers that are online now.
func getRequiredSpread(table *peertable.Table) spread {
	required := groupSpread
	required.zones, required.networks = table.Population.GetRequiredSpread()
	return required
}

func (s spread) limit(required spread) spread {
	return spread{min(s.groups, required.groups), min(s.zones, required.zones), min(s.networks, required.networks)}
}

func (s spread) covers(required spread) bool { return s.limit(required) == required }

// improvesSpread reports whether adding a peer brings a set closer to the required spread.
func improvesSpread(factors []policy.Factors, added policy.Factors, required spread) bool {
	return countSpread(append(slices.Clip(factors), added)).limit(required) != countSpread(factors).limit(required)
}
