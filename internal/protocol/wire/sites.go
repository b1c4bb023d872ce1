package wire

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

const maxSiteBytes = 63

// ValidateSite accepts the name of a site, and the empty string, which stands for none.
func ValidateSite(site string) error {
	isInvalid := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._-", r)
	}
	if len(site) > maxSiteBytes || strings.ContainsFunc(site, isInvalid) {
		return fmt.Errorf("site is %q; expected up to %d bytes of letters, digits, '.', '_' and '-'", site, maxSiteBytes)
	}
	return nil
}

// GetSite returns the site of the server at address, or "" if it has none. Such a server shares a site with no other.
// d may be nil.
func (d *Directory) GetSite(address string) string { return d.GetServerSites()[address] }

// SharesSite reports whether the server at address has a site, and one of others is in it. d may be nil.
func (d *Directory) SharesSite(address string, others ...string) bool {
	site := d.GetSite(address)
	return site != "" && slices.ContainsFunc(others, func(other string) bool { return d.GetSite(other) == site })
}

// FindMajoritySite returns the site that has more than half of the servers at addresses, or "". d may be nil.
func (d *Directory) FindMajoritySite(addresses []string) string {
	for site, count := range d.countBySite(addresses) {
		if 2*count > len(addresses) {
			return site
		}
	}
	return ""
}

// countBySite counts the servers without a site under "".
func (d *Directory) countBySite(addresses []string) map[string]int {
	counts := map[string]int{}
	for _, address := range addresses {
		counts[d.GetSite(address)]++
	}
	return counts
}

// ListServers returns the addresses of the coordinators, the gateways and the standalone log stores.
func (d *Directory) ListServers() []string {
	return slices.Concat(d.ListCoordinators(), d.GetGatewayAddresses(), d.GetLogStoreAddresses())
}

// SetSites records the site of each address in sites. An empty one removes the record.
func (d *Directory) SetSites(sites map[string]string) {
	for address, site := range sites {
		if site == "" {
			delete(d.ServerSites, address)
		} else if d.ServerSites == nil {
			d.ServerSites = map[string]string{address: site}
		} else {
			d.ServerSites[address] = site
		}
	}
}

// PruneSites removes the sites of the addresses that are no server's.
func (d *Directory) PruneSites() {
	if len(d.ServerSites) > 0 {
		servers := d.ListServers()
		maps.DeleteFunc(d.ServerSites, func(address, _ string) bool { return !slices.Contains(servers, address) })
	}
}

// ApplyAssignmentChanges is the root group's rule for the fields of request on which the groups' members depend: the
// coordinators, the sites and the replica count. It leaves d partly changed if it fails.
func (d *Directory) ApplyAssignmentChanges(request *UpdateDirectoryRequest) error {
	previous := slices.Clone(d.CoordinatorAddresses)
	if added := request.AddCoordinator; added != "" && !slices.Contains(previous, added) {
		d.CoordinatorAddresses = append(d.CoordinatorAddresses, added)
	}
	d.CoordinatorAddresses = slices.DeleteFunc(d.CoordinatorAddresses, func(address string) bool {
		return address == request.RemoveCoordinator || d.HasCatalogVersion(CatalogVersion6) && slices.Contains(request.RemoveFurtherCoordinators, address)
	})
	needsAssignment := !slices.Equal(d.CoordinatorAddresses, previous)
	if d.HasCatalogVersion(CatalogVersion6) {
		hasChangedSite := slices.ContainsFunc(d.CoordinatorAddresses, func(address string) bool {
			site, isSet := request.SetSites[address]
			return isSet && site != d.GetSite(address)
		})
		d.SetSites(request.SetSites)
		// Coordinators get their sites one restart at a time. Their replicas move once, after the last.
		needsAssignment = needsAssignment || hasChangedSite && d.countBySite(d.CoordinatorAddresses)[""] == 0
		if count := request.SetReplicaCount; count != nil {
			if d.Settings.ReplicasFollowCoordinators = *count == 0; *count != 0 {
				d.Settings.ReplicaCount = *count
			}
			if err := d.Settings.Validate(); err != nil {
				return err
			}
			d.IntendedReplicaCount, needsAssignment = 0, true
		}
	}
	if !needsAssignment {
		return nil
	}
	return d.AssignGroups()
}

// ShouldReplicasFollow decides Settings.ReplicasFollowCoordinators for a directory from before catalog version 6, which
// does not show whether an operator chose the replica count. Only three replicas on five or more coordinators count as
// chosen: they survive a failure already, and five might not fit on the disks.
func (d *Directory) ShouldReplicasFollow() bool {
	return max(d.Settings.ReplicaCount, d.IntendedReplicaCount) != 3 || ChooseReplicaCount(len(d.CoordinatorAddresses)) < 5
}

// computeReplicaCount returns the replica count that the coordinators and their sites imply.
func (d *Directory) computeReplicaCount() uint32 {
	current, highest := d.Settings.ReplicaCount, ChooseReplicaCount(len(d.CoordinatorAddresses))
	if !d.Settings.ReplicasFollowCoordinators {
		return max(current, min(d.IntendedReplicaCount, highest))
	}
	if highest == 5 && d.canSurviveAnySite(3) && !d.canSurviveAnySite(5) {
		highest = 3
	}
	// Only an operator returns a cluster to one replica.
	return max(highest, min(current, 3))
}

// canSurviveAnySite reports whether the coordinators have room for replicaCount voters of which no site has a majority.
func (d *Directory) canSurviveAnySite(replicaCount int) bool {
	voterCount := 0
	for site, count := range d.countBySite(d.CoordinatorAddresses) {
		if site != "" {
			count = min(count, replicaCount/2)
		}
		voterCount += count
	}
	return voterCount >= replicaCount
}

// choosePrimarySite returns "" unless the coordinators are in exactly two sites. Each group then has its majority in one of
// them, and that must be the same for all, or neither could fail. It is the site with more coordinators, or else the one
// that has the root group's majority, or else that of the first coordinator.
func (d *Directory) choosePrimarySite() string {
	if counts := d.countBySite(d.CoordinatorAddresses); len(counts) != 2 || counts[""] > 0 {
		return ""
	}
	site := d.FindMajoritySite(d.CoordinatorAddresses)
	if site == "" && len(d.Groups) > 0 {
		site = d.FindMajoritySite(d.Groups[RootGroup].Voters)
	}
	if !slices.ContainsFunc(d.CoordinatorAddresses, func(address string) bool { return d.GetSite(address) == site }) {
		return d.GetSite(d.CoordinatorAddresses[0])
	}
	return site
}
