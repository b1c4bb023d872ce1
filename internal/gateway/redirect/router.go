package redirect

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	pathPrefix = "/v1/redirected/"
	// arrivalTimeout is how long a stopping gateway waits for the browsers that were sent to it.
	arrivalTimeout = 3 * time.Second
	// warningTrialDelay is the offerBudget.trialDelay from which each offer is logged.
	warningTrialDelay = 16 * time.Second
)

// ParsePublicURL returns the value of Config.PublicURL for a gateway that serves HTTPS or not.
func ParsePublicURL(text string, servesHTTPS bool) (string, error) {
	parsed, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "" || *parsed != (url.URL{Scheme: parsed.Scheme, Host: parsed.Host}) {
		return "", fmt.Errorf("the URL is %q; expected only a scheme, a host and a port, such as https://g1.example.org", text)
	}
	if servesHTTPS && parsed.Scheme != "https" {
		return "", fmt.Errorf("the URL is %q; expected https, because the gateway has a certificate", text)
	}
	return parsed.String(), nil
}

// Config configures a Router.
type Config struct {
	Key crypt.Key
	// PublicURL reaches this gateway's HTTP API and no other's. Without it, the gateway neither sends nor offers redirects.
	PublicURL string
	// IsHealthy reports whether a load balancer should use this gateway.
	IsHealthy func() bool
	// Metrics may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Router is one gateway's part in redirects.
type Router struct {
	config           Config
	offers, arrivals prometheus.Counter
	// handlers has the endpoints by their profiles.
	handlers map[string]http.Handler

	mutex  sync.Mutex
	budget offerBudget
}

// NewRouter returns a Router without endpoints.
func NewRouter(config Config) *Router {
	addCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: "holdfast_gateway_" + name, Help: help})
	}
	return &Router{
		config: config, handlers: map[string]http.Handler{},
		offers:   addCounter("redirect_offers_total", "Reads that other gateways were told to redirect to this one."),
		arrivals: addCounter("redirect_arrivals_total", "Redirected reads that this gateway received."),
	}
}

// AddEndpoint lets handler serve the tickets that have profile, and returns its handler for clients, which permits redirects
// of the requests for which isFileRead is true. It precedes every request and offer.
func (r *Router) AddEndpoint(profile string, handler http.Handler, isFileRead func(*http.Request) bool) http.Handler {
	if r.handlers[profile] = handler; r.config.PublicURL == "" {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRedirectable(request) && isFileRead(request) {
			// The ticket precedes the handler, which may change the request's headers.
			if created := newTicket(request, profile, time.Now()); proto.Size(created.RedirectTicket) <= maxTicketBytes {
				request = request.WithContext(context.WithValue(request.Context(), permissionKey{}, &permission{r.config.Key, created}))
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

// Offer returns the public URL if a browser should now be sent here with a request that has profile, and otherwise "".
func (r *Router) Offer(profile string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.PublicURL == "" || r.handlers[profile] == nil || !r.config.IsHealthy() || !r.budget.tryOffer(time.Now()) {
		return ""
	}
	if r.budget.trialDelay >= warningTrialDelay {
		r.config.Logger.Warn("no browser follows the redirects to this gateway; check that --public-url works from the internet", "public_url", r.config.PublicURL)
	}
	r.offers.Inc()
	return r.config.PublicURL
}

// WaitForArrivals returns when the browsers of all offers have had time to arrive. Config.IsHealthy must stay false.
func (r *Router) WaitForArrivals(ctx context.Context) {
	r.mutex.Lock()
	deadline := r.budget.lastOfferAt.Add(arrivalTimeout)
	r.mutex.Unlock()
	syncutil.Sleep(ctx, time.Until(deadline))
}

// ServeTickets returns a handler that serves redirected requests, and passes the others to next.
func (r *Router) ServeTickets(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		text, hasTicket := strings.CutPrefix(request.URL.Path, pathPrefix)
		if !hasTicket || request.ContentLength != 0 || request.Method != http.MethodGet && request.Method != http.MethodOptions {
			next.ServeHTTP(writer, request)
		} else if err := r.serveTicket(writer, request, text); err != nil {
			writer.Header().Set("Content-Type", "application/json")
			writer.Header().Set("Cache-Control", "no-store")
			output := httpbody.NewWriter(writer, httpbody.DefaultStallTimeout)
			output.WriteHeader(http.StatusForbidden)
			_ = json.NewEncoder(output).Encode(client.Error{Code: "forbidden", Message: err.Error()}) // A failure means that the client left.
		}
	})
}

// serveTicket returns an error only before it starts its response.
func (r *Router) serveTicket(writer http.ResponseWriter, request *http.Request, text string) error {
	opened, err := openTicket(r.config.Key, text, time.Now())
	if err != nil {
		return err
	}
	handler := r.handlers[opened.Profile]
	original, err := opened.restoreRequest(request)
	if handler == nil || err != nil {
		return errInvalidTicket
	}
	if request.Method == http.MethodOptions {
		servePreflight(writer, request)
		return nil
	}
	r.mutex.Lock()
	r.budget.recordArrival()
	r.mutex.Unlock()
	r.arrivals.Inc()
	// The S3 endpoint omits this for some types, but this origin also has the dashboard and the file browser.
	writer.Header().Set("Content-Security-Policy", "sandbox")
	if origin := request.Header.Get("Origin"); opened.IsCors && origin != "" {
		writer = &corsWriter{writer, origin, len(opened.Origin) == 0}
	}
	handler.ServeHTTP(writer, original)
	return nil
}
