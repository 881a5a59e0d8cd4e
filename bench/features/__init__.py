"""Each feature alone, through each interface."""
