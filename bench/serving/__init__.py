"""A cluster at its peak, beyond it, and while nodes come and go."""
