// Package s3sites tests, on real processes, the parts of S3 that web sites and their visitors' browsers use: CORS, form
// uploads, ACLs, default settings, tags and versions.
package s3sites
