package logstatus

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// newSiteViews has one healthy group. Its coordinator cX and its gateway gX are in site X, and ca leads.
func newSiteViews() Views {
	views, sites := Views{}, map[string]string{}
	var announcements []*logstorepb.Announcement
	var stores []*logstorepb.StoreStatus
	for _, site := range []string{"a", "b", "c"} {
		sites["c"+site], sites["g"+site] = site, site
		announcements = append(announcements, &logstorepb.Announcement{Address: "g" + site})
		stores = append(stores, &logstorepb.StoreStatus{Address: "g" + site, SyncedIndex: 1})
	}
	coordinators := []string{"ca", "cb", "cc"}
	for _, address := range coordinators {
		views[address] = &logstorepb.StatusResponse{
			Announcements: announcements, CoordinatorAddresses: coordinators, ServerSites: sites,
			Replicas: []*logstorepb.ReplicaStatus{{IsLeader: address == "ca", Term: 2, Voters: coordinators, Stores: stores}},
		}
	}
	return views
}

func TestFaultTolerance(t *testing.T) {
	// Each result has the spare coordinators, log stores and gateways, the sites that may fail, and the unready servers.
	for name, test := range map[string]struct {
		edit     func(Views)
		expected string
	}{
		"healthy":              {func(Views) {}, "1 1 1 [a b c] []"},
		"silent coordinator":   {func(v Views) { v["cb"] = nil }, "0 1 1 [b] [cb]"},
		"starting coordinator": {func(v Views) { v["cb"].IsStarting = true }, "0 1 1 [b] [cb]"},
		"lagging replica":      {func(v Views) { v["cc"].Replicas[0].IsBehind = true }, "0 1 1 [c] [cc]"},
		"earlier term":         {func(v Views) { v["cc"].Replicas[0].Term = 1 }, "0 1 1 [c] [cc]"},
		"empty coordinator":    {func(v Views) { v["cc"].Replicas = nil }, "0 1 1 [c] [cc]"},
		"lagging store":        {func(v Views) { v["ca"].Replicas[0].Stores[0].IsLagging = true }, "1 0 0 [a] [ga]"},
		"two stores in a site": {func(v Views) { v["ca"].ServerSites["gc"] = "a" }, "1 1 1 [b c] []"},
		"change of stores":     {func(v Views) { v["ca"].Replicas[0].IsChanging = true }, "0 0 0 [] []"},
		"no leader":            {func(v Views) { v["ca"].Replicas[0].IsLeader = false }, "0 0 0 [] []"},
		"one ready gateway": {func(v Views) {
			v["ca"].Announcements[0].IsGatewayUnready, v["ca"].Announcements[1].IsGatewayUnready = true, true
		}, "1 1 0 [a b] [ga gb]"},
		"no coordinator": {func(v Views) { v["ca"], v["cb"], v["cc"] = nil, nil, nil }, "0 0 0 [] []"},
	} {
		views := newSiteViews()
		test.edit(views)
		tolerance := views.SummarizeWithTolerance().FaultTolerance
		var sites []string
		for _, site := range tolerance.Sites {
			if site.MayFail {
				sites = append(sites, site.Name)
			}
		}
		actual := fmt.Sprint(tolerance.CoordinatorCount, tolerance.LogStoreCount, tolerance.GatewayCount, sites, tolerance.UnreadyServers)
		if actual != test.expected {
			t.Errorf("%s: the tolerance is %s; expected %s", name, actual, test.expected)
		}
	}
}
