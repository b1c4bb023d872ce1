// Package namesim is a seeded simulation of names and of the removal of content. README.md describes it.
package namesim
