// Package failover tests, on real processes, that requests succeed while servers stop, hang or fail.
package failover
