// Package hugepages asks Linux for transparent huge pages, which many distributions give only on request. They save a
// busy server page faults and TLB misses; journal/record-layer.md has the gain. The operator's setting "never" prevails.
package hugepages
