package main

import (
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
)

// initialLookupRate is where the search for lookups starts, per processor.
const initialLookupRate = 3000

func formatViewName(team int) string { return fmt.Sprint("view-", team) }

// drawTeam picks a device uniformly, as Holdfast's lookup benchmark does.
func drawTeam(population *plan.Plan, random uint64) int {
	return population.Devices[random%uint64(len(population.Devices))].Team
}
