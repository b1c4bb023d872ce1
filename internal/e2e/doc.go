// Package e2e tests whole clusters of real processes through their public interfaces.
package e2e
