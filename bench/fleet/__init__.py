"""The target load on several machines."""
