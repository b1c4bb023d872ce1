package gatewayd

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/readproxy"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
)

func (d *daemon) newRedirectRouter(metrics prometheus.Registerer) *redirect.Router {
	return redirect.NewRouter(redirect.Config{
		Key: d.config.Cluster.Key, PublicURL: d.config.PublicURL, Metrics: metrics, Logger: d.config.Logger,
		IsHealthy: func() bool { return d.checkHealth() == nil && !d.peers.IsSlow() },
	})
}

// addRedirects returns an endpoint's handler for clients. Its profile has every setting that can change the answer to a read.
func (d *daemon) addRedirects(name readproxy.Endpoint, handler http.Handler, isFileRead func(*http.Request) bool) http.Handler {
	profile := fmt.Sprint(name, " ", d.config.PublicRead)
	if name == readproxy.EndpointS3 {
		profile += fmt.Sprint(slices.Sorted(slices.Values(d.config.S3Domains)))
	}
	return d.redirects.AddEndpoint(profile, handler, isFileRead)
}
