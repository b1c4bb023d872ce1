package wire

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

// newSiteDirectory has one coordinator for each letter of sites, which is its site. "-" stands for none.
func newSiteDirectory(sites string, shardCount uint32) *Directory {
	directory := &Directory{CatalogVersion: CatalogVersion6, Settings: NewDefaultSettings()}
	directory.Settings.ShardCount, directory.Settings.ReplicasFollowCoordinators = shardCount, true
	for index, site := range sites {
		address := fmt.Sprint("initial-", index)
		directory.CoordinatorAddresses = append(directory.CoordinatorAddresses, address)
		directory.SetSites(map[string]string{address: strings.Trim(string(site), "-")})
	}
	if err := directory.AssignGroups(); err != nil {
		panic(err)
	}
	return directory
}

// listSurvivableSites returns the coordinators' sites without which every group has a majority.
func listSurvivableSites(directory *Directory) (sites string) {
	for _, site := range slices.Sorted(maps.Keys(directory.countBySite(directory.CoordinatorAddresses))) {
		if !slices.ContainsFunc(directory.Groups, func(group *GroupMembers) bool {
			return 2*directory.countBySite(group.Voters)[site] >= len(group.Voters)
		}) {
			sites += site
		}
	}
	return sites
}

func TestAssignGroupsChoosesReplicasAndSurvivableSites(t *testing.T) {
	for sites, expected := range map[string]string{
		"a": "1 ", "ab": "1 b", "aaa": "3 ", "abb": "3 a", "aabb": "3 b", "bbaa": "3 a", "abc": "3 abc", "aabc": "3 abc",
		"aaabc": "3 abc", "aabbc": "5 abc", "aaaab": "5 b", "aaabbb": "5 b", "aabbcc": "5 abc", "aaaaaabbbbbbcccccc": "5 abc",
	} {
		directory := newSiteDirectory(sites, 84)
		if actual := fmt.Sprint(directory.Settings.ReplicaCount, " ", listSurvivableSites(directory)); actual != expected {
			t.Errorf("coordinators in %s have the replica count and survivable sites %q; expected %q", sites, actual, expected)
		}
	}
}

func TestAssignmentConvergesAfterAnyChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawSite := rapid.StringMatching("[abcd]")
		directory := newSiteDirectory(rapid.StringMatching("[abc]{1,9}").Draw(t, "sites"), rapid.Uint32Range(1, 40).Draw(t, "shards"))
		for step := range 8 {
			request, existing := &UpdateDirectoryRequest{}, rapid.SampledFrom(directory.CoordinatorAddresses).Draw(t, "coordinator")
			switch rapid.IntRange(0, 3).Draw(t, "change") {
			case 0:
				request.AddCoordinator = fmt.Sprint("added-", step)
				request.SetSites = map[string]string{request.AddCoordinator: drawSite.Draw(t, "site")}
			case 1:
				request.RemoveCoordinator = existing
			case 2:
				request.SetSites = map[string]string{existing: drawSite.Draw(t, "site")}
			case 3:
				request.SetReplicaCount = new(rapid.SampledFrom([]uint32{0, 1, 3, 5}).Draw(t, "replicas"))
			}
			next := proto.CloneOf(directory)
			if err := next.ApplyAssignmentChanges(request); err != nil {
				if len(next.CoordinatorAddresses) >= int(next.Settings.ReplicaCount) {
					t.Fatal(err)
				}
				continue
			}
			directory = proto.CloneOf(next)
			checkSpread(t, directory)
			if err := next.AssignGroups(); err != nil || !proto.Equal(next, directory) {
				t.Fatalf("a second assignment returned %v, and changed %v to %v", err, directory.Groups, next.Groups)
			}
		}
	})
}

func checkSpread(t *rapid.T, directory *Directory) {
	voterCounts, _ := countAssignments(t, directory)
	siteSizes := directory.countBySite(directory.CoordinatorAddresses)
	for _, group := range directory.Groups {
		counts := directory.countBySite(group.Voters)
		for site, size := range siteSizes {
			if counts[site] < size && slices.Max(slices.Collect(maps.Values(counts)))-counts[site] > 1 {
				t.Fatalf("a group has %v voters by site, of the coordinators %v", counts, siteSizes)
			}
		}
	}
	if survivable := listSurvivableSites(directory); len(siteSizes) == 2 && len(survivable) != 1 {
		t.Fatalf("of the two sites %v, the groups survive %q; expected one", siteSizes, survivable)
	}
	for address, count := range voterCounts {
		for other, otherCount := range voterCounts {
			if directory.SharesSite(address, other) && count-otherCount > 1 {
				t.Fatalf("%s and %s share a site, but have %d and %d voters", address, other, count, otherCount)
			}
		}
	}
}

func TestReplicasMoveOnceAllCoordinatorsHaveSites(t *testing.T) {
	directory := newSiteDirectory("------", 20)
	setSite := func(index int, site string) (moveCount int) {
		before := proto.CloneOf(directory)
		request := &UpdateDirectoryRequest{SetSites: map[string]string{directory.CoordinatorAddresses[index]: site}}
		if err := directory.ApplyAssignmentChanges(request); err != nil {
			t.Fatal(err)
		}
		return countMoves(before, directory)
	}
	if err := directory.ApplyAssignmentChanges(&UpdateDirectoryRequest{SetReplicaCount: new(uint32(3))}); err != nil {
		t.Fatal(err)
	}
	for index, site := range "aabbcc" {
		if moveCount := setSite(index, string(site)); (moveCount > 0) != (index == 5) {
			t.Errorf("the site of coordinator %d moved %d replicas", index, moveCount)
		}
	}
	if moveCount := setSite(0, "") + setSite(0, "a"); moveCount > 0 || listSurvivableSites(directory) != "abc" {
		t.Errorf("one start without a site moved %d replicas, and the groups survive %q", moveCount, listSurvivableSites(directory))
	}
}

func TestVersion5IgnoresSitesAndReplicaCount(t *testing.T) {
	directory := newSiteDirectory("---", 2)
	directory.CatalogVersion = CatalogVersion5
	before := proto.CloneOf(directory)
	request := &UpdateDirectoryRequest{SetSites: map[string]string{"initial-0": "a"}, SetReplicaCount: new(uint32(1))}
	if err := directory.ApplyAssignmentChanges(request); err != nil || !proto.Equal(directory, before) {
		t.Errorf("the change returned %v, and made the directory {%v}", err, directory)
	}
}

func TestValidateSite(t *testing.T) {
	for site, isValid := range map[string]bool{
		"": true, "fra-1": true, "Zürich_2.b": true, "a b": false, "a,b": false, "\x1b[2J": false, "\xff": false, strings.Repeat("a", 64): false,
	} {
		if err := ValidateSite(site); (err == nil) != isValid {
			t.Errorf("ValidateSite(%q) returned %v", site, err)
		}
	}
}
