package gateway

import (
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
)

// ComputeRequiredMemory returns the least budget for the live data, and for a complete location index at its present share of budget.
func (g *Gateway) ComputeRequiredMemory(budget memorybudget.Budget) int64 {
	requiredBytes := memorybudget.ComputeRequiredBytes()
	if limit := g.resolverConfig.IndexBytes; limit > 0 {
		indexBytes := g.newShardGauge((*locate.Resolver).EstimateCompleteIndexBytes)()
		// The bound keeps the conversion defined for a limit of a few bytes.
		requiredBytes = max(requiredBytes, int64(min(float64(indexBytes)/float64(limit)*float64(budget.GetShare(1)), 1<<62)))
	}
	return requiredBytes
}
