package readproxy

import (
	"net/http"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// tryPreparedGateway passes a download to the gateway that has prepared it, which a load balancer need not have chosen
// again. It reports whether that gateway has answered.
func (p *Proxy) tryPreparedGateway(writer http.ResponseWriter, request *http.Request, targets *targetFinder) bool {
	if targets.endpoint != EndpointS3 || !strings.Contains(request.URL.RawQuery, httpheader.DownloadFromParameter) || !isRead(request) {
		return false
	}
	id, _ := owner.ParseGatewayID(request.URL.Query().Get(httpheader.DownloadFromParameter))
	addresses := p.config.GetDirectory().GetGatewayAddresses()
	index := slices.IndexFunc(addresses, func(address string) bool { return address != p.config.Address && owner.ComputeGatewayID(address) == id })
	return index >= 0 && targets.isResponsive(request.Context(), addresses[index]) &&
		p.forwardRequest(writer, request, &attempt{targets: targets, addresses: []string{addresses[index]}}) == nil
}
