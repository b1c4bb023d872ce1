package reference

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	minMonthlyTrafficBytes, maxMonthlyTrafficBytes = 200e9, 1000e9
	// A peer's daily budget is 1/budgetDays of its cap. With spentBudgetShare of it spent, it is paced and still takes copies.
	budgetDays, spentBudgetShare = 32, 0.8
)

// assignCaps has its own generator, so that a variant with caps has the same members and links.
func (p *population) assignCaps(cappedShare float64, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0x6361_7073))
	for _, index := range random.Perm(len(p.members))[:int(cappedShare*float64(len(p.members)))] {
		p.members[index].monthlyTrafficBytes = minMonthlyTrafficBytes + random.Int64N(maxMonthlyTrafficBytes-minMonthlyTrafficBytes)
	}
}

// spendBudgets gives each capped peer, which must not be running, the state that it has after hours at the peak load.
// Budgets run in real time, so a phase would never exhaust a fresh one.
func (h *host) spendBudgets() error {
	for _, n := range h.peers {
		monthlyBytes := h.population.members[n.index].monthlyTrafficBytes
		if _, err := os.Stat(n.dataDirectory); monthlyBytes == 0 || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		budget := map[string]any{"version": 1, "monthly_bytes": monthlyBytes, "spent_bytes": spentBudgetShare * float64(monthlyBytes) / budgetDays, "updated_at": time.Now()}
		if err := fsutil.WriteJSONAtomic(filepath.Join(n.dataDirectory, "holdfast-traffic.json"), budget); err != nil {
			return err
		}
	}
	return nil
}
