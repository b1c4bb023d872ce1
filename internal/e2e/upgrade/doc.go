// Package upgrade tests the upgrade of earlier releases on real processes: from their stored clusters and, with
// -old-executable, from their running programs.
package upgrade
