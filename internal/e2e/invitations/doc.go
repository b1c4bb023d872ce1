// Package invitations tests the limits and the listing of invitations on a running cluster.
package invitations
