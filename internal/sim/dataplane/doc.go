// Package dataplane runs whole networks on one goroutine, from a seed, and checks
// the data plane's invariants. Routers, devices and endpoints are the product's
// sans-I/O code. A controller is the product's gateway and store behind a model of consensus.
//
//	HOLDFAST_SEED=7 go test -v -run 'TestSimulation$'                 # one seed, with a trace
//	HOLDFAST_SEED=7 HOLDFAST_TRACE=frames go test -v -run 'TestSimulation$'
//	HOLDFAST_FIRST_SEED=1000 HOLDFAST_SEEDS=5000 go test -run 'TestSimulation$'
//
// TestPartialKnowledge and TestSimulationWithClose take the same variables.
//
// Key material comes from the process's one seeded source, so a process runs one seed at a time.
package dataplane
