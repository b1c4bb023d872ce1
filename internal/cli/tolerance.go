package cli

import (
	"fmt"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
)

// formatFaultTolerance takes nil from a gateway of an earlier release.
func formatFaultTolerance(tolerance *client.FaultTolerance) string {
	if tolerance == nil {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Survives: the loss of %s\n", formatSurvivableServers(tolerance))
	if len(tolerance.Sites) > 0 {
		fmt.Fprintf(&text, "Survives: the loss of %s\n", formatSurvivableSites(tolerance.Sites))
	}
	for _, site := range tolerance.Sites {
		verdict := "may fail"
		if !site.MayFail {
			verdict = "must not fail: without it, " + site.Reason
		} else if site.ReadyServerCount == 0 {
			verdict = "the cluster serves without it"
		}
		fmt.Fprintf(&text, "Site:     %s has %d of %d servers ready; %s\n", site.Name, site.ReadyServerCount, site.ServerCount, verdict)
	}
	if addresses := tolerance.ServersWithoutSite; len(addresses) > 0 {
		fmt.Fprintf(&text, "No site:  %s; restart them with --site, or the lines above can be wrong\n", strings.Join(addresses, ", "))
	}
	if addresses := tolerance.UnreadyServers; len(addresses) > 0 {
		fmt.Fprintf(&text, "Unready:  %s\n", strings.Join(addresses, ", "))
	}
	if tolerance.MovingGroupCount > 0 {
		fmt.Fprintf(&text, "Moving:   %d groups, to other coordinators or log stores\n", tolerance.MovingGroupCount)
	}
	return text.String()
}

func formatSurvivableServers(tolerance *client.FaultTolerance) string {
	var optional, required []string
	roles := []string{"coordinator", "log store", "gateway"}
	for index, count := range []int{tolerance.CoordinatorCount, tolerance.LogStoreCount, tolerance.GatewayCount} {
		switch count {
		case 0:
			required = append(required, roles[index])
		case 1:
			optional = append(optional, "1 "+roles[index])
		default:
			optional = append(optional, fmt.Sprintf("%d %ss", count, roles[index]))
		}
	}
	switch {
	case len(optional) == 0:
		return "no server"
	case len(required) == 0:
		return strings.Join(optional, " or ")
	}
	return fmt.Sprintf("%s, but of no %s", strings.Join(optional, " or "), strings.Join(required, " or "))
}

// formatSurvivableSites omits the sites that are lost already.
func formatSurvivableSites(sites []client.Site) string {
	var optional, required []string
	for _, site := range sites {
		if !site.MayFail {
			required = append(required, site.Name)
		} else if site.ReadyServerCount > 0 {
			optional = append(optional, site.Name)
		}
	}
	switch {
	case len(optional) == 0 && len(required) < len(sites):
		return "no further site"
	case len(optional) == 0:
		return "no site"
	case len(required) == 0:
		return "any one site"
	}
	return fmt.Sprintf("site %s, but not of site %s", strings.Join(optional, " or "), strings.Join(required, " or "))
}
