# What the fixes of 0.4.0 cost

Each entry in [bugs/](bugs) records what its own fix costs. The sum has not been timed yet.
