package peertable

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

// SetRedundancy applies the target, spare, floor and is_trial of settings, without a replay of the history.
func (r *PeerTable) SetRedundancy(settings *wire.Settings) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table.Population.SetRedundancy(int(settings.Target), int(settings.Spare), int(settings.Floor))
	r.computers.isTrial = settings.GetIsTrial()
	r.applyLabels(nil)
}
