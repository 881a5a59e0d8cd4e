"""Other systems on the same table."""
