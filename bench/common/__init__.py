"""What all benchmarks share: their options, and the processes that they start."""
