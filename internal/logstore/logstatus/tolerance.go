package logstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// SummarizeWithTolerance is Summarize, and also says which losses the cluster would survive.
func (v Views) SummarizeWithTolerance() client.CatalogLog {
	log, input := v.Summarize(), v.newToleranceInput()
	for _, group := range log.Groups {
		input.addGroup(v.describeGroup(group.ID))
	}
	log.FaultTolerance = input.summarize()
	return log
}

// quorum is a set of servers of which requiredCount must be ready.
type quorum struct {
	ready         []string
	requiredCount int
}

func (q quorum) countSpares() int { return max(len(q.ready)-q.requiredCount, 0) }

// countReady returns the number of ready servers that isCounted selects.
func (q quorum) countReady(isCounted func(address string) bool) (count int) {
	for _, address := range q.ready {
		if isCounted(address) {
			count++
		}
	}
	return count
}

// toleranceInput is what the views say about the servers. It describes the groups' actual members, not the intended ones.
type toleranceInput struct {
	views Views
	sites map[string]string
	// isReady has every server.
	isReady          map[string]bool
	gateways         quorum
	voters, stores   []quorum
	movingGroupCount int
}

func (v Views) newToleranceInput() *toleranceInput {
	t := &toleranceInput{views: v, sites: map[string]string{}, isReady: map[string]bool{}, gateways: quorum{requiredCount: 1}}
	// The most advanced replica of the root group has the latest directory.
	var latest *logstorepb.StatusResponse
	for _, address := range slices.Sorted(maps.Keys(v)) {
		if latest == nil || findReplica(v[address], 0).GetAppliedIndex() > findReplica(latest, 0).GetAppliedIndex() {
			latest = v[address]
		}
	}
	maps.Copy(t.sites, latest.GetServerSites())
	for _, address := range slices.Concat(latest.GetGatewayAddresses(), slices.Collect(maps.Keys(t.sites))) {
		t.isReady[address] = false
	}
	for _, address := range latest.GetCoordinatorAddresses() {
		t.isReady[address] = v[address] != nil && !v[address].IsStarting
	}
	for _, view := range v {
		for _, store := range view.GetAnnouncements() {
			t.isReady[store.Address] = t.isReady[store.Address] || store.Fault == "" && !store.IsGatewayUnready
			if !store.IsStandalone && !store.IsGatewayUnready && !slices.Contains(t.gateways.ready, store.Address) {
				t.gateways.ready = append(t.gateways.ready, store.Address)
			}
		}
	}
	return t
}

func findReplica(view *logstorepb.StatusResponse, groupID uint32) *logstorepb.ReplicaStatus {
	for _, replica := range view.GetReplicas() {
		if replica.GroupId == groupID {
			return replica
		}
	}
	return nil
}

// addGroup takes the results of describeGroup.
func (t *toleranceInput) addGroup(group client.LogGroup, best *logstorepb.ReplicaStatus) {
	voters := quorum{requiredCount: len(best.GetVoters())/2 + 1}
	for _, address := range best.GetVoters() {
		view := t.views[address]
		if replica := findReplica(view, group.ID); replica != nil && !replica.IsBehind && !view.IsStarting && replica.Term == best.Term {
			voters.ready = append(voters.ready, address)
		} else {
			t.isReady[address] = false
		}
	}
	storeCount, _ := countCopies(group.Copies)
	stores := quorum{requiredCount: max(logstore.GetWriteQuorum(storeCount), 1)}
	for _, logCopy := range group.Copies {
		switch {
		case logCopy.IsLeaving, logCopy.State == client.LogCopyUnknown:
		case logCopy.State == client.LogCopyCurrent:
			stores.ready = append(stores.ready, logCopy.Address)
		default:
			t.isReady[logCopy.Address] = false
		}
	}
	// A change of stores also needs the quorum of the previous set, which no view names.
	if group.State == client.LogWaiting || group.State == client.LogHalted || group.IsChanging {
		stores.ready = nil
	}
	if group.IsChanging || best.GetIsMoving() {
		t.movingGroupCount++
	}
	t.voters, t.stores = append(t.voters, voters), append(t.stores, stores)
}

func (t *toleranceInput) summarize() *client.FaultTolerance {
	result := &client.FaultTolerance{
		Sites: []client.Site{}, ServersWithoutSite: []string{}, UnreadyServers: []string{}, MovingGroupCount: t.movingGroupCount,
	}
	if len(t.voters) > 0 && t.countStoppedGroups(func(string) bool { return true }, t.voters, t.stores) == 0 {
		result.CoordinatorCount, result.LogStoreCount, result.GatewayCount = t.countSpareServers()
	}
	for _, address := range slices.Sorted(maps.Keys(t.isReady)) {
		if !t.isReady[address] {
			result.UnreadyServers = append(result.UnreadyServers, address)
		}
		if len(t.sites) > 0 && t.sites[address] == "" {
			result.ServersWithoutSite = append(result.ServersWithoutSite, address)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(t.sites))) {
		result.Sites = append(result.Sites, t.describeSite(name))
	}
	return result
}

func (t *toleranceInput) countSpareServers() (coordinatorCount, storeCount, gatewayCount int) {
	coordinatorCount, storeCount, gatewayCount = t.voters[0].countSpares(), t.stores[0].countSpares(), t.gateways.countSpares()
	isGateway := func(address string) bool { return slices.Contains(t.gateways.ready, address) }
	for index, stores := range t.stores {
		coordinatorCount, storeCount = min(coordinatorCount, t.voters[index].countSpares()), min(storeCount, stores.countSpares())
		if stores.countReady(isGateway) > stores.countSpares() {
			gatewayCount = min(gatewayCount, stores.countSpares())
		}
	}
	return coordinatorCount, storeCount, gatewayCount
}

// countStoppedGroups returns the number of groups that lack one of their quorums among the servers that isRemaining selects.
func (t *toleranceInput) countStoppedGroups(isRemaining func(address string) bool, quorumsByKind ...[]quorum) (count int) {
	for index := range t.voters {
		if slices.ContainsFunc(quorumsByKind, func(quorums []quorum) bool {
			return quorums[index].countReady(isRemaining) < quorums[index].requiredCount
		}) {
			count++
		}
	}
	return count
}

func (t *toleranceInput) describeSite(name string) client.Site {
	site := client.Site{Name: name}
	isElsewhere := func(address string) bool { return t.sites[address] != name }
	for address, isReady := range t.isReady {
		if isElsewhere(address) {
			continue
		}
		if site.ServerCount++; isReady {
			site.ReadyServerCount++
		}
	}
	var reasons []string
	for role, quorums := range map[string][]quorum{"coordinators": t.voters, "log stores": t.stores} {
		if count := t.countStoppedGroups(isElsewhere, quorums); count > 0 {
			reasons = append(reasons, fmt.Sprintf("%d of %d groups lack a quorum of %s", count, len(quorums), role))
		}
	}
	if t.gateways.countReady(isElsewhere) == 0 {
		reasons = append(reasons, "no gateway is ready")
	}
	slices.Sort(reasons)
	site.MayFail, site.Reason = len(reasons) == 0, strings.Join(reasons, ", and ")
	return site
}
