package selection

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	// ReplacementTimeout outlasts the reboot of a machine.
	ReplacementTimeout = 5 * time.Minute
	// SettlingTime is how long a new store waits before it takes groups from equally good ones, so that a group
	// does not move once for each of many gateways that start together.
	SettlingTime = 10 * time.Minute
	// silenceTimeout ends a store's availability.
	silenceTimeout = 3 * logstore.AnnouncementInterval
	// A leader that cannot fill a new store for fillTimeout tries others for ReplacementTimeout.
	fillTimeout = 30 * time.Second
)

// Registry is what one coordinator has observed of the stores since it started. The zero value is empty, and it is safe for concurrent use.
type Registry struct {
	mutex            sync.Mutex
	records          map[string]*record
	gatewayAddresses []string
}

type record struct {
	announcement *logstorepb.Announcement
	announcedAt  time.Time
	// The store was available from availableSince to availableAt. Without that, availableAt is the record's creation.
	availableSince, availableAt time.Time
	isRetired                   bool
	// isFormerAddress is true if no store has announced this address since another called it a former one.
	isFormerAddress bool
	// failures has, by group, the time for which this coordinator as leader could not replicate to the store.
	failures map[uint32]interval
}

type interval struct{ start, end time.Time }

func (r *Registry) getRecord(address string, now time.Time) *record {
	if r.records == nil {
		r.records = map[string]*record{}
	}
	if r.records[address] == nil {
		r.records[address] = &record{availableAt: now, failures: map[uint32]interval{}}
	}
	return r.records[address]
}

func (r *record) isAnnouncing(now time.Time) bool {
	return r.announcement != nil && now.Sub(r.announcedAt) < silenceTimeout
}

func (r *record) isAvailable(now time.Time) bool {
	return r.isAnnouncing(now) && r.announcement.Fault == ""
}

func (r *record) getHealth(groupID uint32, now time.Time) Health {
	var failureDuration time.Duration
	if failure := r.failures[groupID]; now.Sub(failure.end) < ReplacementTimeout {
		failureDuration = failure.end.Sub(failure.start)
	}
	switch {
	case r.isRetired, r.isFormerAddress:
		return Retired
	case max(now.Sub(r.availableAt), failureDuration) >= ReplacementTimeout:
		return Lost
	case !r.isAvailable(now) || failureDuration >= fillTimeout:
		return Absent
	case now.Sub(r.availableSince) < SettlingTime:
		return Started
	}
	return Settled
}

// RecordAnnouncement records that a store is running, and retires its former addresses, so that its disk never counts as two stores.
func (r *Registry) RecordAnnouncement(announcement *logstorepb.Announcement, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	store := r.getRecord(announcement.Address, now)
	if !store.isAvailable(now) {
		store.availableSince = now
	}
	if store.isFormerAddress = false; announcement.InstanceId != store.announcement.GetInstanceId() {
		store.isRetired = false
		for _, address := range announcement.FormerAddresses {
			r.getRecord(address, now).isFormerAddress = true
		}
	}
	if store.announcement, store.announcedAt = announcement, now; store.isAvailable(now) {
		store.availableAt = now
	}
}

// WithdrawAnnouncement records that the connection of an announcement was lost.
func (r *Registry) WithdrawAnnouncement(announcement *logstorepb.Announcement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if store := r.records[announcement.Address]; store.announcement == announcement {
		store.announcedAt = time.Time{}
	}
}

// RecordReplication records whether a group's leader is failing to replicate to a store.
func (r *Registry) RecordReplication(groupID uint32, address string, isFailing bool, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch failures := r.getRecord(address, now).failures; {
	case !isFailing:
		delete(failures, groupID)
	case now.Sub(failures[groupID].end) < silenceTimeout:
		failures[groupID] = interval{failures[groupID].start, now}
	default:
		failures[groupID] = interval{now, now}
	}
}

// RetireStore keeps a store from being chosen until it restarts.
func (r *Registry) RetireStore(address string, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getRecord(address, now).isRetired = true
}

// SetGateways retires each silent store whose address is no longer a registered gateway's. The former address of a
// gateway may still lead to it, and its disk would then count as two stores.
func (r *Registry) SetGateways(addresses []string, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Equal(addresses, r.gatewayAddresses) {
		return
	}
	for _, address := range r.gatewayAddresses {
		if store := r.getRecord(address, now); !store.isAnnouncing(now) && !slices.Contains(addresses, address) {
			store.isRetired = true
		}
	}
	r.gatewayAddresses = addresses
}

// ListAnnouncements returns those of the running stores, by address.
func (r *Registry) ListAnnouncements(now time.Time) (announcements []*logstorepb.Announcement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(r.records)) {
		if store := r.records[address]; store.isAnnouncing(now) {
			announcements = append(announcements, store.announcement)
		}
	}
	return announcements
}

// CompareStandalone returns a running standalone store that recorded lacks, and one of recorded that has been silent for
// ReplacementTimeout or is no longer standalone. Either may be empty. The stores of a silent site stay until they are
// retired, because the groups that wait for that site need their entries in recordedSites.
func (r *Registry) CompareStandalone(recorded []string, recordedSites map[string]string, now time.Time) (added, removed string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSiteRunning := map[string]bool{"": true}
	for _, store := range r.records {
		if store.isAnnouncing(now) {
			isSiteRunning[store.announcement.Site] = true
		}
	}
	for _, address := range recorded {
		store := r.getRecord(address, now)
		isGone := now.Sub(store.availableAt) >= ReplacementTimeout && (isSiteRunning[recordedSites[address]] || store.isRetired)
		if isRunning := store.isAnnouncing(now); isRunning && !store.announcement.IsStandalone || !isRunning && isGone {
			removed = max(removed, address)
		}
	}
	for address, store := range r.records {
		if store.isAnnouncing(now) && store.announcement.IsStandalone && !slices.Contains(recorded, address) {
			added = max(added, address)
		}
	}
	return added, removed
}

// ListCandidates returns the argument of ChooseStores. recordedSites applies to the stores that have not announced themselves.
func (r *Registry) ListCandidates(group Group, recordedSites map[string]string, now time.Time) (candidates []Candidate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range group.Stores {
		r.getRecord(address, now)
	}
	for address, store := range r.records {
		candidate := Candidate{Address: address, Site: recordedSites[address], Health: store.getHealth(group.ID, now)}
		if store.announcement != nil {
			candidate.Site, candidate.IsStandalone = store.announcement.Site, store.announcement.IsStandalone
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}
