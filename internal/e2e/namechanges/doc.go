// Package namechanges tests, on real processes, that changes of names take effect once, in time, and with their references.
package namechanges
