// Package sites tests, on real processes, the loss of a site, and how the servers' sites and number move replicas, log stores
// and the peers' links.
package sites
