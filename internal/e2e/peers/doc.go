// Package peers tests, on real processes, how peers' identities and declarations count.
package peers
