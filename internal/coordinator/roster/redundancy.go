package roster

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

// SetRedundancy gives the policy the target, spare and floor of settings, without a replay of the history.
func (r *Roster) SetRedundancy(settings *wire.Settings) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.Population.SetRedundancy(int(settings.Target), int(settings.Spare), int(settings.Floor))
}
