package recovery

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore"
)

// injectFault injects one fault or operator's action within the fault model: disks are old or empty among the voters or
// among the stores, but not among both at once. A restore discards the voters' disks.
func (w *world) injectFault() {
	configuration := w.history.getLastConfiguration()
	// Before the first stores, the voters have the only copies.
	mayFailVoters := len(configuration.Stores) > 0 && (len(w.faultyStores) == 0 && w.failsVoters || w.mixesFaults)
	mayFailStores := len(configuration.Stores) > 0 && (len(w.faultyReplicas) == 0 && w.failsStores || w.mixesFaults)
	switch kind := w.faultKinds[w.random.IntN(len(w.faultKinds))]; kind {
	case "crash", "old voter", "empty voter":
		for _, address := range w.drawSubset(listDistinct(configuration.Voters, w.drawAddresses(w.replicaAddresses, 1))) {
			w.restartReplica(w.getReplica(address), kind, mayFailVoters)
		}
		w.interruptAtRandom()
	case "old store":
		for _, address := range w.drawSubset(ListStores(configuration, w.intendedStores...)) {
			if store := w.stores[address]; mayFailStores {
				w.trace("%s gets an old or empty disk", address)
				store.lostEntry = selectLater(store.lostEntry, GetEntryID(store.GetState().GetLast()))
				store.MemoryLog, w.faultyStores[address] = store.oldDisks[w.drawAge(len(store.oldDisks))], true
				w.hasEmptiedStore = w.hasEmptiedStore || w.hasLostLog(address)
				w.counts["old stores"]++
			}
		}
	case "partition":
		w.drawPartition()
	case "isolate leader":
		clear(w.sides)
		for _, r := range w.replicas {
			if w.sides[r.address] = 1; r.leader != nil && w.random.IntN(4) > 0 {
				w.sides[r.address] = 2
			}
		}
	case "block egress":
		w.egressBlocked = w.drawAddresses(configuration.Voters, w.random.IntN(3))
	case "heal":
		clear(w.sides)
		w.egressBlocked = nil
	case "change stores":
		w.drawIntendedStores()
	case "change voters":
		w.drawIntendedVoters()
	case "restore":
		if mayFailVoters {
			w.beginRestore()
		}
	case "destroy stores":
		if addresses := w.drawSubset(ListStores(configuration)); mayFailStores {
			w.destroyStores(addresses)
		}
	case "empty retired stores":
		for _, address := range filterAddresses(w.storeAddresses, w.isRetired) {
			w.trace("the retired store %s gets an empty disk", address)
			w.stores[address].MemoryLog, w.hasEmptiedStore = logstore.MemoryLog{}, true
		}
	case "hide successors":
		if mayFailVoters {
			w.hideSuccessors(configuration)
		}
	case "destroy host":
		if mayFailStores {
			w.destroyHost(w.drawAddresses(configuration.Voters, 1)[0])
		}
	}
}

// hideSuccessors gives every host its disk of one earlier instant, and cuts off the stores of configuration.
func (w *world) hideSuccessors(configuration *Configuration) {
	offset := w.random.IntN(len(w.replicas[0].oldDisks))
	clear(w.sides)
	for _, address := range ListStores(configuration) {
		w.sides[address] = 2
	}
	for _, r := range w.replicas {
		w.trace("%s restarts on disk %d", r.address, offset)
		w.sides[r.address], w.faultyReplicas[r.address] = 1, true
		r.restart(r.oldDisks[offset])
	}
}

// destroyStores reports whether it did so, which it does unless no store would remain.
func (w *world) destroyStores(addresses []string) bool {
	destroyed := listDistinct(w.destroyed, addresses)
	if len(destroyed) == len(w.storeAddresses) {
		return false
	}
	w.trace("destroyed stores are %v", destroyed)
	w.destroyed = destroyed
	for _, address := range destroyed {
		w.faultyStores[address] = true
	}
	w.drawIntendedStores()
	return true
}

// destroyHost is a power cut that destroys voter and the store on its host, if the voter is a minority in every log.
func (w *world) destroyHost(voter string) {
	configuration := w.history.getLastConfiguration()
	stores := filterAddresses(w.storeAddresses, func(address string) bool { return logstore.SharesHost(address, voter) })
	isChanging := slices.ContainsFunc(configuration.Voters, func(address string) bool {
		r := w.getReplica(address)
		return r.appliedIndex < configuration.Index || len(r.listPending()) > 0
	})
	if w.destroyedVoter != "" || len(configuration.Voters) < 3 || isChanging || len(stores) == 0 || !w.destroyStores(stores) {
		return
	}
	w.counts["destroyed hosts"]++
	w.destroyedVoter = voter
	w.getReplica(voter).restart(replicaDisk{})
	w.drawIntendedVoters()
	for _, r := range w.replicas {
		w.restartReplica(r, "crash", false)
	}
}

// isRetired reports whether the group has left the store at address, and no leader or held message can still fill it.
func (w *world) isRetired(address string) bool {
	configuration := w.history.getLastConfiguration()
	return !slices.Contains(ListStores(configuration, w.intendedStores...), address) &&
		!slices.ContainsFunc(slices.Concat(w.queued, w.held), func(p packet) bool { return p.receiver == address || p.sender == address }) &&
		!slices.ContainsFunc(w.replicas, func(r *simulatedReplica) bool {
			return r.leader != nil && (r.appliedIndex < configuration.Index || r.leader.syncedIndexes[address] >= r.appliedIndex) ||
				slices.ContainsFunc(r.listPending(), func(pending *Configuration) bool { return slices.Contains(pending.Stores, address) })
		})
}

func (w *world) drawIntendedVoters() {
	surviving := filterAddresses(w.replicaAddresses, func(address string) bool { return address != w.destroyedVoter })
	w.intendedVoters = w.drawAddresses(surviving, 1+2*w.random.IntN(3))
}

func (w *world) drawPartition() {
	for _, address := range slices.Concat(w.replicaAddresses, w.storeAddresses) {
		w.sides[address] = w.random.IntN(3)
	}
}

// interruptAtRandom makes it likely that a short-lived state lasts, and later returns on an old disk.
func (w *world) interruptAtRandom() {
	if slices.Contains(w.faultKinds, "partition") && w.drawFault(2) {
		w.saveDisks()
		w.drawPartition()
	}
}

func (w *world) drawIntendedStores() {
	w.intendedStores = w.drawAddresses(w.listSurvivingStores(), 1+w.random.IntN(3))
}

func (w *world) listSurvivingStores() []string {
	return filterAddresses(w.storeAddresses, func(address string) bool { return !slices.Contains(w.destroyed, address) })
}

// drawAge returns the offset of one of count saved disks, often a recent one.
func (w *world) drawAge(count int) int {
	return count - 1 - w.random.IntN(min(count, 1<<w.random.IntN(8)))
}

func (w *world) restartReplica(r *simulatedReplica, kind string, mayFailDisk bool) {
	disk := r.replicaDisk
	if kind != "crash" && mayFailDisk {
		if disk, w.faultyReplicas[r.address] = r.oldDisks[w.drawAge(len(r.oldDisks))], true; kind == "empty voter" {
			disk = replicaDisk{}
		}
		w.counts[kind+"s"]++
		if slices.ContainsFunc(disk.log.getLastConfiguration().GetStores(), func(address string) bool { return w.hasLostLog(address) && w.isRetired(address) }) {
			w.counts["old voters that name lost stores"]++
		}
	}
	// Only the apply of a configuration is synced.
	syncedIndex := max(disk.compactedIndex, disk.log.getConfiguration(disk.appliedIndex).GetIndex())
	disk.appliedIndex -= w.random.Uint64N(min(4, disk.appliedIndex-syncedIndex) + 1)
	w.trace("%s restarts: %s, faulty %t", r.address, kind, w.faultyReplicas[r.address])
	r.restart(disk)
}

func (w *world) beginRestore() {
	for _, r := range w.replicas {
		if r.node != nil {
			w.faultyReplicas[r.address] = true
		}
	}
	w.drawIntendedVoters()
	w.restorer = w.getReplica(w.intendedVoters[0])
	w.trace("%s restores", w.restorer.address)
	w.restorer.restart(replicaDisk{})
}

func (w *world) saveDisks() {
	for _, r := range w.replicas {
		r.oldDisks = append(r.oldDisks, r.replicaDisk)
	}
	for _, store := range w.stores {
		store.oldDisks = append(store.oldDisks, store.MemoryLog)
	}
}

func (w *world) hasLostLog(store string) bool {
	return !logstore.IsFilled(w.stores[store].GetState()) || slices.Contains(w.destroyed, store)
}

// clearRepairedFaults ends the fault of each disk that is refilled, and of each retired store without a log, once no replica
// has a superseded ballot.
func (w *world) clearRepairedFaults() {
	last := w.history.getLast()
	ballot := GetBallot(last.Term)
	if w.restorer != nil || slices.ContainsFunc(w.replicas, func(r *simulatedReplica) bool {
		return r.node != nil && (r.member.Ballot != ballot || !r.member.IsComplete)
	}) {
		return
	}
	for _, r := range w.replicas {
		if !r.log.getLast().IsBefore(last) || r.node == nil && r.tombstone != nil && !isMember(w.history.getLastConfiguration(), r.address) {
			delete(w.faultyReplicas, r.address)
		}
	}
	for address, store := range w.stores {
		if !GetEntryID(store.GetState().GetLast()).IsBefore(selectLater(last, store.lostEntry)) && !slices.Contains(w.destroyed, address) {
			delete(w.faultyStores, address)
		}
		// An old disk that names the destroyed voter could need a restore.
		if w.losesHosts && w.destroyedVoter == "" && w.hasLostLog(address) && w.isRetired(address) {
			delete(w.faultyStores, address)
		}
	}
}
