package selection

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// startInSites starts stores whose site is the last letter of their host.
func (s *simulation) startInSites(addresses string) {
	for address := range strings.FieldsSeq(addresses) {
		s.startStore(address)
		s.running[address].Site = getSite(address)
		s.recordedSites[address] = getSite(address)
	}
}

func getSite(address string) string { return strings.TrimSuffix(address, ":1")[len(address)-3:] }

func newSiteSimulation(primarySite, addresses string) *simulation {
	s := newSimulation(30, 0)
	s.recordedSites = map[string]string{}
	for index := range s.groups {
		s.groups[index].PrimarySite = primarySite
	}
	s.startInSites(addresses)
	s.advanceTime(2 * SettlingTime)
	return s
}

func (s *simulation) requireSites(t *testing.T, expected string) {
	t.Helper()
	for _, group := range s.groups {
		var sites []string
		for _, address := range group.Stores {
			sites = append(sites, getSite(address))
		}
		if slices.Sort(sites); strings.Join(sites, "") != expected {
			t.Fatalf("group %d has the stores %v; expected the sites %s", group.ID, group.Stores, expected)
		}
	}
}

func TestStoresSpreadOverSitesAsTheyAreAdded(t *testing.T) {
	s := newSiteSimulation("a", "standalone1a:1 standalone2a:1 standalone3a:1")
	s.requireSites(t, "aaa")
	for _, step := range []struct{ added, expected string }{{"1b:1 2b:1", "aab"}, {"1c:1", "abc"}} {
		s.startInSites(step.added)
		if fillCount := s.advanceTime(time.Minute); fillCount != len(s.groups) {
			t.Errorf("%s caused %d fills; expected one for each of %d groups", step.added, fillCount, len(s.groups))
		}
		s.requireSites(t, step.expected)
		s.advanceTime(2 * SettlingTime)
		if fillCount := s.advanceTime(2 * SettlingTime); fillCount > 0 {
			t.Errorf("%d stores were filled after %s had settled", fillCount, step.added)
		}
	}
}

func TestOutageOfSiteMovesNoStore(t *testing.T) {
	for _, restartsCoordinator := range []bool{false, true} {
		s := newSiteSimulation("", "1a:1 2a:1 1b:1 2b:1 standalone1c:1 standalone2c:1")
		recorded := []string{"standalone1c:1", "standalone2c:1"}
		for _, address := range recorded {
			delete(s.running, address)
		}
		if restartsCoordinator {
			s.registry = &Registry{}
		}
		if fillCount := s.advanceTime(time.Hour); fillCount > 0 {
			t.Errorf("the outage caused %d fills", fillCount)
		}
		if _, removed := s.registry.CompareStandalone(recorded, s.recordedSites, s.now); removed != "" {
			t.Errorf("the record of %s is removed during its site's outage", removed)
		}
		// One returning store takes the groups of the other.
		s.startInSites(recorded[0])
		s.advanceTime(time.Minute)
		if s.requireSites(t, "abc"); s.countGroupsByStore()[recorded[0]] != len(s.groups) {
			t.Errorf("the stores have %v groups; expected all on %s", s.countGroupsByStore(), recorded[0])
		}
	}
}

func TestRetiredSiteIsReplaced(t *testing.T) {
	s := newSiteSimulation("a", "1a:1 2a:1 1b:1 2b:1 1c:1")
	delete(s.running, "1c:1")
	s.registry.RetireStore("1c:1", s.now)
	s.advanceTime(time.Minute)
	s.requireSites(t, "aab")
}
