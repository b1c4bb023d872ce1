package selection

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestChooseStores(t *testing.T) {
	for name, test := range map[string]struct {
		current, expected string
		candidates        map[string]Health
	}{
		"none":                       {"", "", map[string]Health{"a:1": Absent}},
		"hosts without a voter":      {"voter:2", "a:1 b:1 c:1", map[string]Health{"voter:2": Settled, "a:1": Started, "b:1": Started, "c:1": Started}},
		"a voter's host if needed":   {"", "VOTER:2 a:1", map[string]Health{"VOTER:2": Started, "a:1": Started}},
		"one store on each host":     {"a:1", "a:1 b:1", map[string]Health{"a:1": Started, "a:2": Started, "b:1": Started}},
		"single host":                {"", "a:1 a:2 a:3", map[string]Health{"a:1": Started, "a:2": Started, "a:3": Started}},
		"lost store is replaced":     {"a:1 b:1 c:1", "b:1 c:1 voter:2", map[string]Health{"a:1": Lost, "b:1": Settled, "c:1": Settled, "voter:2": Started}},
		"lost store without a spare": {"a:1 b:1", "a:1 b:1", map[string]Health{"a:1": Lost, "b:1": Settled, "c:1": Lost}},
		"retired store":              {"a:1 b:1", "b:1", map[string]Health{"a:1": Retired, "b:1": Settled}},
	} {
		var candidates []Candidate
		for address, health := range test.candidates {
			candidates = append(candidates, Candidate{Address: address, Health: health})
		}
		for groupID := range uint32(20) {
			chosen := ChooseStores(Group{ID: groupID, Voters: []string{"voter:1"}, Stores: strings.Fields(test.current)}, candidates)
			if strings.Join(chosen, " ") != test.expected {
				t.Errorf("%s: group %d has %v; expected %s", name, groupID, chosen, test.expected)
			}
		}
	}
}

// simulation is a coordinator that leads every group, and moves each to its choice at once.
type simulation struct {
	registry *Registry
	now      time.Time
	groups   []Group
	running  map[string]*logstorepb.Announcement
	// failing is a store that announces itself, but takes no entries.
	failing       string
	recordedSites map[string]string
}

func newSimulation(groupCount, storeCount int) *simulation {
	s := &simulation{registry: &Registry{}, now: time.Unix(1e9, 0), running: map[string]*logstorepb.Announcement{}}
	for groupID := range groupCount {
		s.groups = append(s.groups, Group{ID: uint32(groupID)})
	}
	for index := range storeCount {
		s.startStore(fmt.Sprintf("gateway-%d:1", index))
		s.advanceTime(time.Second)
	}
	return s
}

func (s *simulation) startStore(address string) {
	s.running[address] = &logstorepb.Announcement{Address: address, InstanceId: uint64(s.now.Unix()), IsStandalone: strings.HasPrefix(address, "standalone")}
}

// advanceTime returns how often a store was filled.
func (s *simulation) advanceTime(duration time.Duration) (fillCount int) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(logstore.AnnouncementInterval) {
		for _, announcement := range s.running {
			s.registry.RecordAnnouncement(announcement, s.now)
		}
		for index, group := range s.groups {
			s.groups[index].Stores = ChooseStores(group, s.registry.ListCandidates(group, s.recordedSites, s.now))
			for _, address := range s.groups[index].Stores {
				if s.registry.RecordReplication(group.ID, address, address == s.failing, s.now); !slices.Contains(group.Stores, address) {
					fillCount++
				}
			}
		}
	}
	return fillCount
}

func (s *simulation) countGroupsByStore() map[string]int {
	counts := map[string]int{}
	for _, group := range s.groups {
		for _, address := range group.Stores {
			counts[address]++
		}
	}
	return counts
}

func TestGroupsSpreadOnceStoresHaveSettled(t *testing.T) {
	const groupCount, storeCount = 81, 9
	s := newSimulation(groupCount, storeCount)
	if fillCount := s.advanceTime(SettlingTime / 2); fillCount > 0 {
		t.Errorf("%d stores were filled before they had settled", fillCount)
	}
	fillCount := s.advanceTime(SettlingTime)
	counts := slices.Collect(maps.Values(s.countGroupsByStore()))
	if mean := 3 * groupCount / storeCount; len(counts) < storeCount || slices.Max(counts) > mean*3/2 || fillCount > 3*groupCount {
		t.Errorf("after %d fills the stores have %v groups; expected at most 3 fills for each group, and about %d groups", fillCount, counts, mean)
	}
}

func TestRestartsMoveNothing(t *testing.T) {
	s := newSimulation(5, 6)
	s.startStore("standalone:1")
	if s.advanceTime(time.Second); s.countGroupsByStore()["standalone:1"] != len(s.groups) {
		t.Errorf("a standalone store is not used at once: %v", s.groups)
	}
	s.advanceTime(2 * SettlingTime)
	for _, address := range slices.Sorted(maps.Keys(s.running)) {
		for _, restartsCoordinator := range []bool{false, true} {
			if delete(s.running, address); restartsCoordinator {
				s.registry = &Registry{}
			}
			fillCount := s.advanceTime(ReplacementTimeout - time.Minute)
			s.startStore(address)
			if fillCount += s.advanceTime(SettlingTime + time.Minute); fillCount > 0 {
				t.Errorf("the restart of %s caused %d fills", address, fillCount)
			}
		}
	}
}

func TestUnusableStoreIsReplaced(t *testing.T) {
	for name, beginFault := range map[string]func(*simulation, string){
		"silent":  func(s *simulation, address string) { delete(s.running, address) },
		"failed":  func(s *simulation, address string) { s.running[address].Fault = "disk error" },
		"failing": func(s *simulation, address string) { s.failing = address },
		"retired": func(s *simulation, address string) { s.registry.RetireStore(address, s.now) },
	} {
		s := newSimulation(1, 4)
		s.advanceTime(2 * SettlingTime)
		address := s.groups[0].Stores[0]
		beginFault(s, address)
		if s.advanceTime(ReplacementTimeout + time.Minute); len(s.groups[0].Stores) != 3 || s.countGroupsByStore()[address] > 0 {
			t.Errorf("%s: the stores are %v; expected three without %s", name, s.groups[0].Stores, address)
		}
		s.failing = ""
		s.startStore(address)
		if s.advanceTime(2 * SettlingTime); s.countGroupsByStore()[address] == 0 {
			t.Errorf("%s: %s is not used after its repair", name, address)
		}
	}
}

func TestFormerAddressIsRetiredUntilAnotherStoreAnnouncesIt(t *testing.T) {
	const former, renamed = "standalone-a:1", "standalone-b:1"
	s := newSimulation(4, 2)
	s.startStore(former)
	s.advanceTime(time.Minute)
	delete(s.running, former)
	s.startStore(renamed)
	s.running[renamed].FormerAddresses = []string{former}
	s.advanceTime(logstore.AnnouncementInterval)
	for _, group := range s.groups {
		if expected := []string{"gateway-0:1", "gateway-1:1", renamed}; !slices.Equal(group.Stores, expected) {
			t.Errorf("group %d has %v; expected %v", group.ID, group.Stores, expected)
		}
	}
	s.startStore(former)
	s.advanceTime(time.Minute)
	for _, group := range s.groups {
		if !slices.Contains(group.Stores, former) || !slices.Contains(group.Stores, renamed) {
			t.Errorf("group %d has %v; expected both standalone stores", group.ID, group.Stores)
		}
	}
}

func TestCompareStandalone(t *testing.T) {
	const address = "standalone:1"
	s := newSimulation(0, 1)
	requireChange := func(recorded []string, expectedAdded, expectedRemoved string) {
		t.Helper()
		if added, removed := s.registry.CompareStandalone(recorded, s.recordedSites, s.now); added != expectedAdded || removed != expectedRemoved {
			t.Errorf("for %v, added is %q and removed is %q; expected %q and %q", recorded, added, removed, expectedAdded, expectedRemoved)
		}
	}
	s.startStore(address)
	s.advanceTime(time.Minute)
	requireChange([]string{"gateway-0:1"}, address, "gateway-0:1")
	delete(s.running, address)
	s.advanceTime(time.Minute)
	requireChange([]string{address}, "", "")
	s.advanceTime(ReplacementTimeout)
	requireChange([]string{address}, "", address)
}
