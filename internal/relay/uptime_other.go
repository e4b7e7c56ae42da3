//go:build !windows && !darwin

package relay

import "github.com/wirrin-logistics/holdfast/internal/clock"

type systemBootClock = clock.System
