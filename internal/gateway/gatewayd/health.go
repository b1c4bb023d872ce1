package gatewayd

import (
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/reachability"
)

func (d *daemon) newReachabilityMonitor() *reachability.Monitor {
	return reachability.NewMonitor(reachability.Config{
		Key: d.config.Cluster.Key, Address: d.config.AdvertiseAddress, GetDirectory: d.cluster.GetDirectory, GetGateway: d.getGateway,
		IsReady: d.isServing, CountShards: d.files.CountReachableShards, CountPeers: d.peers.CountReachablePeers,
		CountUnreachableGateways: d.peers.CountUnreachableGateways, ListLocalPeers: d.peers.ListLocalPeers, GetPeer: d.peers.Route,
		Logger: d.config.Logger,
	})
}

// isServing reports whether the gateway is confirmed, and is neither starting nor stopping.
func (d *daemon) isServing() bool {
	return d.isReady.Load() && d.registrar.isConfirmed() && !d.drain.isStopping.Load()
}

// checkHealth returns the error of /healthz, other than that of a slow gateway.
func (d *daemon) checkHealth() error {
	newError := func(code, message string) error {
		return &client.Error{StatusCode: http.StatusServiceUnavailable, Code: code, Message: message}
	}
	switch {
	case d.drain.isStopping.Load():
		return newError("stopping", "this gateway is stopping")
	case !d.isServing():
		return newError("unavailable", "this gateway is waiting for the catalog's confirmation, for peers to connect, or for its log store to catch up")
	case d.reachability.GetDeficit() == reachability.DeficitCatalog:
		return newError(owner.CodeCutOff, "this gateway is cut off from a part of the catalog that another gateway reaches")
	case d.reachability.GetDeficit() == reachability.DeficitRoutes:
		return newError(owner.CodeCutOff, "this gateway has no route to peers that another gateway reaches")
	case d.reachability.IsIsolated():
		return newError(owner.CodeCutOff, "this gateway reaches no coordinator, no other gateway and almost no peer")
	}
	return nil
}

// routeHealthChecks passes the requests that isHealthCheck selects to api, and the others to handler.
func (d *daemon) routeHealthChecks(handler, api http.Handler, isHealthCheck func(*http.Request) bool, isS3 bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" || !isHealthCheck(request) {
			handler.ServeHTTP(writer, request)
			return
		}
		d.drain.probes.recordProbe(request, isS3, d.drain.isStopping.Load())
		api.ServeHTTP(writer, request)
	})
}
