module github.com/lantern-trust/lantern/journal/experiments/promises

go 1.26.0
