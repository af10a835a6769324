module github.com/lantern-trust/lantern/checker

go 1.26.0

require filippo.io/mldsa v1.0.0
